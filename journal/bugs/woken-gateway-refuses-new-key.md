# A gateway that woke from a pause called a new key bad

**Found by** the model tester of remainders.

**How it showed.** `key add` succeeded while a gateway was paused. Clients that waited in its sockets got final refusals on all three ports.

**Cause.** The gateway took itself to be in touch until its next turn showed otherwise.

**Fix.** It calls an unknown key bad only under a lease, which lasts 0.8 s from a fresh query to shard 0 (`KeyLease`). A command that adds a key waits that long. Without the lease the answer is retryable. A query for each unknown key would have made four logon paths asynchronous, and let strangers cause work in the engines.

**Cost.** Adding a key takes 0.8 s more, and each node makes five fresh queries a second. While shard 0 is down, a mistyped key gets a retryable answer.

**Test.** `KeysTest.aGatewayThatSleptForAsLongAsAddingAKeyTakesCallsNoKeyBad`.
