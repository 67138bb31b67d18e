# `/readyz` said 200 to HAProxy's default check at a gateway that was cut off

**Found by** the model tester of outside clients and tools.

**How it shows.** `option httpchk /readyz` sends OPTIONS. HAProxy kept the gateway in rotation, and 4 of 8 orders got 503.

**Cause.** Every OPTIONS was answered as a browser's preflight.

**Fix.** Only one with `Access-Control-Request-Method` is. Any other gets the page itself, under the same rule about keys. HAProxy then takes the gateway out, and 9 of 9 orders got 200.

**Cost.** None.

**Test.** `HttpServerTest.aBalancerThatChecksWithOptionsGetsThePagesStatus`.
