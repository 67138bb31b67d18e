# A session got four times its rate limit

**Found by** a model tester, on real processes.

**How it showed.** A session that was limited to 50 orders a second sent over the binary protocol, FIX, HTTP and a WebSocket at once, and placed about 950 in 4 s.

**Cause.** Each interface had a gateway core of its own, and each core its own allowances. So had the limits on sessions and memory.

**Fix.** All of a gateway's cores count in one `SharedLimits`. See [worker pools](../worker-pools.md#limits).

**Cost.** A compare-and-set for each order of a limited firm.

**Test.** `WorkerPoolTest.aSessionHasOneRateLimitForAllProtocols`.
