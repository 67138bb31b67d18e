# Heaps that grew in a spike

## The problem

At 1 million actions a second, most 100 ms had a p99 of 7 to 15 ms. But two or three times in 10 s one had 60 to 340, with rejects, and those set the run's p99.

[A trace](where-the-time-goes.md#method) put that time in the hot shard's sequencer and matcher, in all three sites at once. Their stacks were all the same: a load barrier of ZGC's was moving a large array,
needed a new 32 MB page for it, and waited in `fallocate` behind another thread that was also growing the heap. Each stood still for 25 ms.

Three things came together:

- **Garbage.** A checkpoint's trial load asked twice for each position for a hash that used streams. That was 976 of the engine's 1,293 MB in 35 s.
- **A target above the first heap.** [The soft limit](machines.md#memory-that-was-never-touched) was twice the live data and 1 GB, and a local engine starts with 1 GB. So every heap had to grow once.
- **A local gateway started with 256 MB, and keeps 230.** Its cores grew the heap in the first load.

## Wrong guesses

- That the hot instrument was moving then, since two runs stalled at about 8 s. That is when a shard had done enough for a checkpoint.
- That the sequencer and the indexer fought over a cache line, since the top Java frames were `StemMarks.isBelow` and `StemMarks.raise`. Both were in the barrier, for the same array.

## Options

| option | judgement |
| --- | --- |
| Touch the largest heap at the start. | It alone is certain, since ZGC prefers new memory to cached pages of another size. But that is up to 8 GB. Not built. |
| A collector that stops the world. | A trial load keeps much that is young, so its pauses would be no shorter. Not built. |
| A target of three quarters of what is touched, or twice the live data. | Built in 0ae9c2a7, with a hash that allocates nothing. When most orders traded, collectors then ran without rest, on 2.2 cores. |
| **The same, with up to 1 GB more whenever two collections come within 2 s.** | Chosen. Such a heap grows once more, but is mostly a feed node's, for which no ack waits. |

## What it gained

In a traced run at 1 million a second after this, no sequencer, matcher or gateway core took a page fault, against 1,100 to 1,700 a second before. The worst 100 ms had a p99 of 17 ms, against 72 to 340 in four runs.
That build also had [the new warm-up](first-load.md), [shared matcher threads](many-shards.md) and [idle loops aside](idle-loops.md). An alternating comparison of this change alone was lost to a host that withheld 13 cores.
