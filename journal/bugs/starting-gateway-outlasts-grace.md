# With a shard away, a starting gateway took longer than a grace period to accept a logon

**Found by** a model that reviewed the tests, and missed one that had been deleted.

**How it showed.** In the simulator, a WebSocket logon with 500 ms of grace was accepted 565 ms after its gateway's start, and the Java client's after 776 ms.

**Cause.** Two waits for the same shard added up: 350 ms for its listings, or 500 ms at the binary port, and 200 ms for a fresh position.

**Fix.** The first is 250 ms at every port.

**Cost.** If a shard is first heard a little later, a gateway's first clients take it for one that is away. A FIX Logon's answer still waits up to a second for a shard, but its session counts as connected meanwhile.

**Test.** `GuardedLogonAtStartTest`.
