# An attempt on a broken connection was sequenced behind the next connection's

**Found by** the simulator, in 5 of 4,263 seeds, and shown on real processes by the model tester who recorded clients through faults.

**How it showed.** A client left a stalled connection and replaced its order at another gateway. Its older replace then arrived and won. A reduce did so 3 s past its deadline.
The checks had been relaxed to allow it, and the manual's promise weakened.

**Cause.** Nothing told the primary or the old gateway that the session had moved on. Reduces ignored their deadline.

**Fix.** A [fence for each session](../fences.md), which also covers mass cancels. A reduce now expires as an order does. The simulator's `SendOrderAudit` and `audit/check_order.py` have
lost their exception. What remains, and why it can't be fixed, is on the fence's page and in the protocol's.

**Cost.** With two live connections, the older has its attempts in flight rejected and its next delayed by 100 to 200 ms, each time the other first acts in an epoch.
Every gateway gets 44 bytes for each connection, shard and epoch. The shard protocol changed. Speed was not measured.

**Test.** `ReconnectOrderTest`, the seeds under the strict audit, and `audit/tests/test_order.py`.
