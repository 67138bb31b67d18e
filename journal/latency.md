# Where an ack's time goes

At normal load the ack is close to the floor. In the spike it is not: most seconds have a p99 of 6 to 20 ms against a floor of about
4.5, and a few seconds of 50 to 1,000 ms then decide the p99 of the run. [The baseline](baseline.md) has the figures. Unless a line
says otherwise, each figure here is one run at 400,000/s, so only large differences mean anything.

## A cold JVM can't take a spike

A new venue collapsed at 200,000/s, and the C2 compiler was still busy ten seconds in. Two bad seconds in ninety decide a p99.

| tried | result |
| --- | --- |
| Each node trades on a throwaway venue inside its own process | Not enough. Nine JVMs each compiled every module, and the compilers were still at half a core each when the load began. |
| Compiler directives keep C2 for the node's own role; less inlining; up to 12 s | It ends in 5 to 8.5 s. With the next line, first seconds had a p99 of 6 to 78 ms. |
| No uncommon traps (`PerMethodTrapLimit=0`) | One run with traps, which also had another collector, had 688 ms in its first second. Kept. |

The price is that `up` takes about 10 s, and a restarted gateway is away for as long. Machines under 16 cores skip the warm-up.

## The collector

The order path makes almost no garbage, so we guessed that the collector didn't matter. It did.

| collector | result |
| --- | --- |
| G1 | Stores of pooled objects into queues topped the profile, and the refinement threads used as much as the gateway's own. We blame the write barrier. |
| Parallel | Young collections of 70 to 174 ms while pools were growing. That is longer than the takeover timeout. |
| Shenandoah, with huge pages | No better than ZGC in two noisy pairs, and not in every JDK. |
| **ZGC** | No pause that we could see. Its heap gets no huge pages here, so the big tables stay outside it. |

Asking glibc for huge pages did little at first: 150 MB of a 3.6 GB engine had them, because the tables come in pieces of 128 to
256 KB. With a higher mmap threshold and heap padding, and Shenandoah's heap, 1.8 of 1.9 GB did.

## Sleeping, spinning and cores

System calls took over half of a gateway's thread and a third of a shard's, and the three sites need nearly all 32 cores.

| variant (14 s, Parallel GC) | p50 ms | usual p99 of a second, ms | host's wait, s |
| --- | --- | --- | --- |
| sleep | 9.7 | 14 to 32 | 84 |
| **spin for 500 µs, yielding** | 6.0 | 8 to 13 | 57 |
| spin without yielding | 4.9 | 7 to 13 | 13 |
| sleep, with turns at least 100 µs apart | 4.6 | 6 to 11 | 3 |
| spin, sync threads too, two shards | 7.1 | fell behind | 7 |

The medians follow the host's wait as closely as they follow the variant, so this doesn't settle it. We kept spinning because it
won on the bare path, and because the two runs with a noisy host favour it. The fourth line deserves a proper comparison.
Spinning misses the CPU target by far: the engines and gateways use about 18 cores. A loop spins only above 2,000 turns a second,
so heartbeats don't start it.

West's loops take turns 400 µs apart, and the primary writes to West as seldom. That frees cores, and costs West's clients about a
millisecond.

Two changes were timed alternately, three runs each, and neither was kept:

| change | p99 without, ms | p99 with, ms |
| --- | --- | --- |
| Six shards, so that the hot one has 46% of the flow and not 51% | 99, 26, 22 | 386, 107, 82 |
| Index work and compilers at a lower priority, and four load threads for six | 72, 291, 301 | 1,012, 72, 23 |

## What bounds it

The hot shard's one thread. It gets 205,000 actions a second, and in its bad seconds it manages 200,000 to 240,000. Its profile is
flat: cache misses in the ID index and the books, at about 300 ns each on these machines. Prefetching in groups of 32 and
reading varints a word at a time are in, and were not timed on their own.

Counters every 250 ms show how a bad second starts. About 1.2% of actions need the disk index, probably cancels of orders that
filled more than a few seconds ago. Each holds up its session for a turn. After a burst, turns are long enough that every session
is held in every turn, so all work takes the queued path. Turns then stay at 7 ms until the flow dips. No such episode came before
the first disk lookup.

Next, in order: answer those cancels from memory, with a longer memory of orders that have ended; move the index's appends and the
event encoding to a second thread; compare spinning with spaced turns properly.
