# Thousands of firms that waited for shard 0 slowed a gateway's acks

**Found by** the model tester of the fixes for firms. [Letting shard 0 decide](waiting-firms-split-the-shards.md) caused it.

**How it showed.** With 5,000 new firms waiting, the median ack on a healthy shard went from 7 ms to about 100.

**Cause.** Each was held against every shard in every turn, since only an offer that was sent put off the next.

**Fix.** Every try does, by 50 ms, and a firm is held against shard 0 alone.

**Cost.** An offer may go 50 ms later.

**Test.** None of its own, since only a time shows it. The model tester's script was run again.
