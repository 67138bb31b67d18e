# An order over HTTP switched cancel-on-disconnect off

**Found by** reading. The manual admitted it, and the model tester of HTTP and WebSocket showed it.

**How it showed.** A WebSocket with the option died, and an HTTP order of the same session came within the grace period. That shard's orders were never cancelled.

**Cause.** Each new order carries its session's grace period, and HTTP's carried 0.

**Fix.** The attempts of a session that has no connection of its own are marked as shared, and the primary leaves the guard alone for them.

**Cost.** A flag in the shard protocol.

**Test.** `SessionOrderTest.anOrderOverHttpLeavesCancelOnDisconnectOn` in the web's tests.
