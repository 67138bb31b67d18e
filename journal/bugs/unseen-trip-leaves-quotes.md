# A trip that no gateway saw left the quotes on other shards

**Found by** the model tester of the market.

**How it showed.** An uncross tripped a protection while all gateways restarted. Ten seconds later, its quote on another shard traded.

**Cause.** The duty to pull lived only in the memory of gateways that had seen the trip.

**Fix.** From feature level 7 it is stored at both ends (`Trips`). A shard numbers its trips and keeps each account's latest. It also keeps, for each other shard, the last trip that it has obeyed. One core of each gateway carries the difference, with no time limit (`TripCarrier`). The era is in the number, so a resumed shard reuses none.

**Cost.** A shard keeps the trips of up to 100,000 accounts. If more than that trip on one shard while another is away, the oldest are not carried. A shard that `upgrade --finish` has yet to raise obeys a raised one's trips only once it is raised too.

**Test.** `TripsTest.oneThatNoGatewaySawOutlastsARestartOfEveryNode` and `StoredTripsTest`.
