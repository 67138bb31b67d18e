# The trades stream dropped every trade of a large uncross

**Found by** the model tester of the feeds.

**How it showed.** One buy filled 10,100 sells, and steady viewers got an empty message.

**Cause.** An instrument's tape was cut to 10,000 entries before any viewer's turn, and the rest went because their sequence number was incomplete.

**Fix.** A shard's tapes share one budget of heap, and a trade is held until it has been published for 2 s. At the budget, the oldest go first. A burst leaves in messages of 5,000 trades, so that no socket's queue holds all of it.

**Not built.** The keeper could pause its reading at the budget. One order's fills are published together, so that would not help an order that is itself over the budget: about 280,000 fills, at a gateway with 2 GB and four shards.

**Cost.** Up to an eighth more of a feed node's heap, or a sixteenth of a gateway's, during a burst.

**Test.** `ShardTradesTest.aViewerGetsEveryTradeOfALargeUncross`, `aBurstKeepsToTheBudget` and `thePartsOfAStretchCoverEachSequenceNumberOnceItIsWhole`.
