# What a sync waits behind

## The problem

Once the engine made little garbage, most of the slowest 1% of acks at the peak were in the commit log's write. It stalled for several milliseconds, in North and South at once.
One `demo --full` had also shown a p99 of 658 ms just after its spike, and we blamed the index's [deferred work](lagging-ranges.md).

Figures are from 32-vCPU virtual machines whose one disk serves all three sites: a Xeon, unless they say EPYC.

## It wasn't the index

In a `surge` of 42 s, the ranges' catch-up took up to three cores after the spike, and the median of the p99s of each 100 ms was 3 ms. A full demo on the EPYC had 4.2 ms there.
Its only rejects after the takeover came as North caught up, so a late return would explain the 658 ms. That is a guess, since it didn't happen again.

Each thread's time was sampled every 100 ms. This is the median of those slices' p99s, in ms, by what ran in them. Each row is one run at 400,000/s.

| flow | none of these | the indexer | a checkpoint | a file was deleted | worst with a collection |
| --- | ---: | ---: | ---: | ---: | ---: |
| `surge`, 42 s | 4.0 | 4.8 | 4.8 | 4.4 | 24 |
| a deep book, 42 s | 3.8 | 4.1 | 3.9 | 4.0 | 54 |
| only UUIDs, 90 s, EPYC, after the fix below | 6.3 | 6.7 | 6.7 | 6.7 | 12 |

The collections were the large part. A checkpoint's trial load made 1.0 of the engine's 1.2 GB of garbage in 30 s, nearly all in streams that hashed the firms again for each position. That is gone.

## The stalls

`perf` recorded every block request, and every switch and write on the disk's core, for 22 s of the spike. The log's write took 86 µs at the median and 382 at the p99. Twenty took over 2 ms.

| stalls | ms | behind | now |
| ---: | --- | --- | --- |
| 15 | 2 to 5 | another program, mostly our own sampler, on the core to which the syncs are confined | The syncs take the highest priority, if the process may. |
| 3 | 5 to 7 | a feed node's candles: 8 MB in one sync, every 30 s | They are [trickled](idle-cores.md#the-disk). So is a client's record, which went 1 MB at a time. |
| 1 | 5 | the kernel's own writing of 1.7 MB of metadata | It remains. |
| 1 | 2.6 | 1.2 MB of history, from several files | It remains. |

That core looks idle to other programs, and the shortest time slice doesn't get a sync ahead of them when it has already had its share.
A C program with two such writers, beside a thread that ran for 8 ms in every 38, spent 137, 243 and 155 ms of 1.5 s in writes of over 1 ms. With a nice value of −20 it was 135, 25 and 1. The machine was busy.

## A disk that falls behind

At 1 million/s, `institutions` and `market-makers` write 600 to 750 bytes an action, and the EPYC's disk took about 550 MB/s. Nothing waited for a trickled piece, so each file could queue 8 MB.
In the worst slices 27 to 57 requests were queued, and the disk did 11 to 13 flushes in 100 ms, where it usually does several hundred.

A piece now waits for the one before it. Twelve files were written at full speed beside one writer of synced blocks, three times each way, in turn:

| | the synced write's p99, ms | the files' MB/s |
| --- | --- | --- |
| nothing waits | 27.1, 26.6, 23.1 | 1,770 to 1,900 |
| **one piece of each file** | 2.9, 2.7, 2.9 | 1,420 to 1,470 |

One piece for a whole device would bound it further. It was not built, since a disk that takes 1 ms for a write would give all files together only 100 MB/s.
Waiting also takes a failed write's error, which some file systems give only once, so it is thrown there.

## Other flows

One run each on the EPYC, on a new venue, before the changes on this page. Its host withheld up to 0.3 cores.

| flow | p50 / p99, ms | rejected | what gives first |
| --- | --- | --- | --- |
| only UUIDs, 400,000/s for 90 s | 3.8 / 8.4 | none | Nothing. One ID in 16,000 went to disk. |
| a deep book, 400,000/s for 60 s | 4.0 / 10.1 | none | Cancels of orders that ended long ago. |
| `retail`, 1 million/s | 392 / over 2,000 | many | Cores: matchers and sequencers waited for up to five. |
| then `institutions` | 21 / 981 | 4% | The disk. |
| then `market-makers` | 51 / 204 | 0.08% | The disk. |

The deep book had 48% resting orders, 20% that traded, 24% cancels and 8% replaces, and those named any earlier order alike. It was read from a file, which the generator could send at only 540,000/s.
Its 157,000 disk lookups cost about 100 µs each, or up to 0.8 cores. On the Xeon a quarter of that was opening the log's file, and each lookup also reads a page of every run that has yet to be merged.
Keeping files open, and stopping at an order's ending when only its state is asked, were not built.

## Not done

The priority, the trickled candles and records, and the waiting pieces have not been timed in a cluster.

On machines with fresh memory, a third of the history's threads' time is the kernel clearing new pages of its cache. Direct writes would save that.
But no ack waits for those threads, and the indexer, old cancels and peers that catch up all read those pages.
