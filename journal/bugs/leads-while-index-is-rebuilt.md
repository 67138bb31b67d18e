# A shard moved to a replica that was rebuilding its ID index

Also recorded as `home-leads-without-index` and `shard-moves-to-unindexed-replica`.

**Found by** the model testers of the ID index, of replication and of the clients' record, each on its own.

**How it showed.** The home site restarted without its index files. Five seconds later it was handed the shard, and rejected everything for 3 to 17 s, until the rebuild ended.

**Cause.** ab406ef made a primary wait for its index, and nothing told replication. Elections, handovers and the return home all took the replica for fit.
A primary with a hole in its index, or with its filter still unloaded, opened and then shed orders.

**Fix.** A replica says that it is `unfit` until its runs are whole and its filter is loaded. It is then no successor, goes last in an election, and as the primary
hands over after one timeout, if a peer is fit. Its note says so.

`followsOnly` was not reused. It bars campaigns, so three replicas with holes would have had no primary at all.

**Cost.** One byte in the replication status. After a restart, a replica can't be handed a shard until its filter has loaded.
If all three lose their index at once, the shard still waits for the first rebuild.

**Test.** `UnfitReplicaTest`, whose five cases all failed before. It also guards ab406ef, which had no test.
