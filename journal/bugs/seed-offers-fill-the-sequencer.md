# At a first start, the gateways' offers of the directory saturated the sequencers

**Found by** `halyard up` on a busy machine. It took 30 s or more, and one shard was in epoch 30 before its first order.

**Cause.** A gateway offers a primary what it lacks, up to 4,096 definitions, every 50 ms until it hears of them. Since the pools, each worker does that.
The primary takes one offer at a time, but it decoded and validated each of the others before dropping it. In a profile that was nearly all of the sequencers' time.
So the offer in hand was journaled slowly, heartbeats were late, and each takeover began it again.

**Fix.** While one offer is in hand, the primary drops the others unread.

**Test.** `SeedCheckTest.whileOneSeedIsInHandNoOtherIsEvenRead`.
