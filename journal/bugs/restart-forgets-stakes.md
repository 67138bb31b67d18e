# After a restart, a library stayed where its earlier orders were out of reach

**Found by** a model that read [the earlier fix](equal-reach-loses-orders.md).

**How it showed.** Against scripted gateways, a client resumed with cursors that had reports only on shard 2. It stayed at a gateway that reached shards 0 and 1, though another reached shard 2, so cancel-on-disconnect would take its orders.

**Cause.** `Stakes` knew only the orders whose reports it had seen.

**Fix.** A first one counted the shards on which the saved cursors have reports. It couldn't tell which of those still had orders, and without cursors it knew of none.
Now a library with cancel-on-disconnect also asks once for its session's open orders, and leaves out those whose end it hears meanwhile.
A thousand sessions must not each fetch their whole firm's, so both protocols got a form of the query for one session. The engines already had it, for FIX.

**Cost.** One query at each start, repeated every 1 to 2 s while a shard is out of reach.

**What that left.** The query needed every shard, so a program that started during the cut got no answer. The library now [asks each shard](../barrier.md#orders-from-before-a-restart), and takes a silent one to have orders. `Stakes` is now `Exposure`.

**Test.** `GatewayChoiceTest.aProgramThatStartsDuringTheCutGoesToItsOrdersToo` and the two before it.
