# After a restart, a library stayed where its earlier orders were out of reach

**Found by** a model that read [the earlier fix](equal-reach-loses-orders.md).

**How it showed.** Against scripted gateways, a client resumed with cursors that had reports only on shard 2. It stayed at a gateway that reached shards 0 and 1, though another reached shard 2, so cancel-on-disconnect would take its orders.

**Cause.** `Stakes` knows only the orders whose reports it has seen.

**Fix.** In both libraries, the shards on which the saved cursors have reports count next after those with known orders.

**Cost.** In a cut, such a client may choose a gateway that reaches fewer shards.

**Still open.** It can't tell which of those shards still have orders, and without cursors it knows of none. Asking for the open orders at each start was weighed, and not built.
That query lists a whole firm's, so a thousand sessions that restart would each fetch them all. It needs a query for one session, which the protocols lack.

**Test.** `GatewayChoiceTest`, whose `afterARestartItKnowsWhichOfItsShardsStillHaveOrders` is expected to fail, and Python's `test_or_those_that_it_may_have_from_before_a_restart`.
