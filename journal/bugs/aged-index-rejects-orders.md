# After two or three days, a spike's random IDs were rejected

**Found by** the model tester of the ID index.

**How it showed.** With the filter down to 2 bits an ID, one shard rejected 56 to 62% of 25,000 UUIDs a second, and cancels had a p99 of 7 to 8 s. No metric warned. By calculation the default memory got there within 3.3 days.

**Cause.** The filter held every ID ever used. A hit read a page of every run in turn, on four threads. The Python client made random UUIDs.

**Fix.** [Ranges, generations and two levels](../id-index.md#the-same-cost-at-any-age): an ID that comes in order needs no read, and a random one two, on up to 64 threads. Both libraries make IDs that rise.
Past the disk's rate, the firms that use it most are shed, and an alert warns beforehand.

**What remains.** Random IDs are [bound by the disk](../../docs/sizing.md#random-ids), and no memory can change that for good.
[Flow control for lookups](resubmissions-bury-the-venue.md) didn't cure it: on eight cores, the finder's script still had 76% rejected, and cancels took 15 s at p99, retries included. 
**That wait, traced.** Cancels of open orders took at most about 0.15 s. The slow ones named orders that had been rejected or had ended. They ranked behind their firm's new orders, which never ran out, so each was turned away after a second and sent again.
All of a firm's cancels now go before its orders. Each needs two lookups if both IDs are random, so a firm whose cancels alone pass its share of the disk gets no random order in, and the surplus is still turned away after a second.
The finder's load is such a case, since it cancels orders that were rejected, and its p99 with retries was still 19 s. With `--drop-rejected`, in one run each on a crowded machine, the p99 fell from 1.3 to 0.4 s, and rows without a final answer from 15,690 to none.

**Tests.** `AgedIndexTest` and `AgedShardTest`, whose `itsOtherCancelsGoAheadOfItsOwnOrders` shows that wait.
