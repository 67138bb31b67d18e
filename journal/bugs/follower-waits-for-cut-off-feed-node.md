# A chained feed node waited for ever on a node that reached no engine

**Found by** the model tester of feeds.

**How it showed.** Its first viewer got no depth in 40 s.

**Cause.** A node counted as behind only once it had given a position, and one without a snapshot gives none.

**Fix.** `RelaySource` gives up after about 5 s with no part of a snapshot, of a shard that its own node reaches.

**Cost.** It tries that node again every 10 minutes. While the fault lasts, viewers then wait those 5 s.

**Test.** `FeedNodeTest.andWhenThatNodeReachesNoEngine`.
