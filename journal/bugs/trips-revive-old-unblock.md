# Trips made a shard forget a firm's changes

**Found by** the model tester of the market.

**How it showed.** A firm sent `unblock` and then `block`. After 4,200 trips, a copy of the `unblock` lifted the block on one shard.

**Cause.** Each pull was sent as a request of the firm, and so counted among the 4,096 that a shard remembers.

**Fix.** From feature level 7, [pulls have numbers of their own](unseen-trip-leaves-quotes.md).

**Cost.** None beyond that of storing them.

**Test.** `TripsTest.itIsNotCountedAmongTheFirmsChanges`.
