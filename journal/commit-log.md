# One journal for each shard, or one for a node

## The problem

Timing every stage of sampled actions showed the standby's sync as the largest by far: 480 µs on average, and 1,000 at p99. The same
write takes 70 µs on an idle disk. Writers of 4 KB, each waiting for its own, on the quiet 32-vCPU EPYC:

| writers | syncs a second | p50 µs | p99 µs |
| ---: | ---: | ---: | ---: |
| 1 | 13,300 | 70 | 166 |
| 2 | 17,700 | 108 | 235 |
| 4 | 19,800 | 195 | 350 |
| 8 | 29,600 | 260 | 446 |

Four shards in two near sites are eight writers. [Two shards](latency.md#two-shards-or-four) had already shown the gain, but overloaded the hot one.

## The options

| option | why not, or why |
| --- | --- |
| One journal for each shard (last in commit `f1fd4d9`) | The figures above. |
| Write each shard's file without a sync, and then sync one of them | That flushes the disk's whole cache on ext4, but nothing promises it. |
| Keep all shards' batches in one file for good | Offsets, cuts, reuse and catch-up would all depend on the other shards. |
| A write-ahead log that every byte passes through | West and a replica that catches up would write everything twice, for no gain. |
| **A commit log as a short cut** | Small appends go to it at once, and to the segments later. Large ones, and all while it is full, go to the segments as before. |

Only the first and the last were built. North's clients in a spike, one run of 42 and of 50 s, in ms:

| | p50 | p99 | sync: mean | sync: p99 | near writes a second |
| --- | --- | --- | --- | --- | --- |
| a journal for each shard | 3.00 | 4.66 | 0.49 | 1.06 | 24,000 |
| **the commit log** | 2.72 | 3.83 | 0.32 | 0.73 | 11,000 |

An hour later the host was about half as fast, and two runs of 10 s gave a p50 of 4.32 against 3.60.

The log has no thread of its own. The first shard that finds it idle lends its worker, which writes until nothing waits. So under load the
next write starts without waking anything, and the simulator runs the same code.

The price is that near sites write the journal's bytes twice, 23 more for each action, and that a shard's folder is no longer whole without
the node's.

## Which copy does a start believe?

Both can hold an intact batch for one offset, with a good chain.

- *Believe the segments.* A torn write or a cut can leave an old batch there, just past a block's end. The log's, which was confirmed, would be lost.
- *Believe the log.* It may still hold a tail that was cut since.
- *Note each cut in the log.* That needs room in it at any time, and an order among records that survives a torn write at the ring's seam.

We believe the log, but only under a random tag in the shard's state, which changes at each cut and start. That also covers an emptied or
restored folder, and lets a start find records by searching for eight bytes. A cut costs one more write.

## What a review found

A damaged segment whose batch was still in the log made the start file everything after it again. Past 32 MB that overflowed the journal's
memory, at every start. The three tests that damage segments had been made to remove the log, which left just this case untested. The scan now
stops there, and a peer supplies the rest.
