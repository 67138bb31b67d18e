# Where an ack's time goes

[The baseline](baseline.md) had a spike p99 of 25 to 90 ms against a floor of 3 to 5. Most seconds were near 5 ms, and a few
stretches of 50 to 400 ms decided the figure. Unless a line says otherwise, each figure here is one run of 10 to 30 s at 400,000/s
on a 32-vCPU EPYC, with four shards, so only large differences mean anything.

## The long stretches: one core takes all the disk's interrupts

We first blamed the hot shard's thread. Its profile was flat, about 1.2% of its actions needed the disk index, and every bad
stretch had long turns in which all work took the queued path. So we believed in a second stable state, and made the work cheaper
(below). The stretches stayed.

What gave it away was West. Its replica of the hot shard had the same slow turns at other times, with no queue and no lookups. A
profile cut into 100 ms pieces then showed 56% of the hot thread's samples in the block layer's interrupt handlers. The disk has one
queue, and its 28,000 syncs a second all complete on one core. A thread that the scheduler put there ran at a third of its speed,
until it was moved again.

| change | p99 ms | worst 100 ms |
| --- | --- | --- |
| before, four runs | 8 to 68 | 115 to 252 |
| **every process keeps off that core** | 4.7, 4.8 | 12, 13 |
| the same, and each busy loop pinned to a core of its own | 6.0 | 12 |
| the same, and the sync threads pinned too | 6.3 | 20 |

Pinning gained nothing, needs a plan for each machine, and makes two clusters on one machine collide. `runtime/Cores` needs no
setting: it reads which core has done most of the disk's completions. It acts from 12 cores up, a threshold that we didn't measure.

## The short ones: waiting for a core

Single syncs still took 4 to 6 ms while the others went on. Sampling the sync threads that had not run for 1.5 ms found 100 runnable,
32 asleep and 27 in the disk. They had woken behind another thread and waited for its time slice to end.

| runs on one venue, in this order | p99 ms | p99.9 ms |
| --- | --- | --- |
| as before | 4.2 | 12 |
| **a slice of 0.1 ms for the sync threads and the generator** | 3.6 | 5.6 |
| the same, and background threads in the idle class | 3.7 | 6.1 |
| the same, and the short slice for polling loops too | 4.5 | 6.6 |
| as before | 4.3 | 7.1 |

Since Linux 6.12 a thread with a shorter slice may interrupt one with a longer, and asking needs no privilege. Giving it to everyone
takes the advantage away again. The floor and the load generator get the same treatment.

## Sleeping or spinning

Spinning had won on the bare path, by 0.4 ms or more. With the short slice, a sleeping loop loses much less.

| variant | p50 ms | p99 ms | p99.9 ms | cores, engines and gateways |
| --- | --- | --- | --- | --- |
| spin for 500 µs (commit `95d6106`) | 2.75 | 4.0 | 8.1 | 15.3 |
| spin for 50 µs | 2.84 | 5.0 | 8.5 | 14.3 |
| **sleep**, three runs | 2.89 to 2.96 | 3.9 to 4.1 | 5.6 to 6.4 | 11.9 |
| sleep, with turns at least 100 µs apart | 3.13 | 4.0 | 8.7 | 10.7 |

On a noisier machine of the same kind, timed alternately, North's figures were:

| | p50 ms | p99 ms | p99.9 ms |
| --- | --- | --- | --- |
| spin | 4.4, 5.9, 4.4, 3.9 | 21, 19, 13, 12 | 70, 167, 48, 34 |
| **sleep** | 4.5, 5.1, 4.8, 4.9 | 11, 13, 12, 13 | 42, 19, 22, 21 |

Sleeping costs 0.15 ms at the median, and is as good or better in the tail. `spin_micros` stays, for machines with cores to spare.

West's loops take turns 400 µs apart, and the primary writes to West as seldom. That frees cores, and costs West's clients about a
millisecond.

## Two shards or four

Every journal syncs without a break, on one disk, so each more of them slows all the others. A sync took 290 µs with eight near journals.
Two shards (commit `7c264ff`) halve that number, but put 67% of the flow on one thread and not 51%. North's clients, in ms:

| machine | shards | p50 | p99 | the bursty floor's p99 |
| --- | --- | --- | --- | --- |
| quiet, Zen 5 | 4 | 2.89 to 2.96 | 3.9 to 4.1 | |
| | 2 | 2.66 | 3.9 to 4.1 (South 3.5 to 3.9) | |
| noisier, timed alternately | **4** | 6.5, 5.2, 4.3, 4.2 | 22, 13, 10, 8.9 | 5.0 to 5.4 |
| | 2 | 4.9, 4.2, 4.0, 4.2 | 34, 27, 14, 19 | 4.8 to 6.0 |

We nearly chose two from the first machine alone. On a Zen 3 machine like the second, the hot shard's thread needed 2 to 2.7 µs an
action, a sync took 0.6 to 1.5 ms, and the hot shard's tail was up to twice a cold one's. There the cost of an action decides. The
[commit log](commit-log.md) now gives four shards the disk's share of that gain.

## New memory is slow

The first touch of a page that this virtual machine has never used costs 1.5 to 2.7 ms for each 2 MB, against 0.1 ms for a used one.
With huge pages it is paid all at once. It showed as turns of 5 ms on all three replicas at the same position, whenever a book grew.
An engine's main thread now keeps 16 MB of touched pages ready (`book/PageReserve`), and those turns went away.

## What an action costs

One shard's three replicas in one process, files in memory, fed the hot shard's flow as fast as they take it. The thread's CPU time
for each action, in ns:

| | primary | backup |
| --- | --- | --- |
| before | 1,190 | 480 |
| the same, with uncommon traps and full inlining | 1,140 | 480 |
| the same, and the Parallel collector with huge pages | 1,060 | 420 |
| encodings a word at a time, IDs as fields, a cheaper hash in memory | 1,180 | 490 |
| **and disk lookups started once a turn, a summary of them, one clock read a group** | 940 | 380 |

We expected most from the encodings, since the profile put a fifth of the time there. Alone they were quicker (reading an action
30 to 25 ns, an ID to text and back 72 to 43), but the profile had charged them for cache misses. A dependent miss costs 150 ns here,
and the last-level cache holds little of ours. The fourth line was taken under a profiler and beside other work.

The matcher now also hands the index its entries, which saves decoding each event again. The profile put that at 65 ns; it was not
timed on its own.

Half of the disk lookups went away by a rule: an order's ending in the recent log proves that its ID was sequenced, however far back
the action lies.

Of a primary's 940 ns, matching with its prefetch is about 200, encoding and indexing the events 180, ID lookups 250, and the rest
is decoding, queueing and system calls. One design would avoid most of the lookups: sequence blindly, and let the matcher find
repeats. We didn't build it, because a disk read would then block matching on all three replicas.

## Against the baseline

`baseline` and `42861fc`, timed alternately on the noisy Zen 3 machine. Spikes of 30 s, North's clients, in ms:

| | p50 | p99 | p99.9 | rejected | the floor's p99 |
| --- | --- | --- | --- | --- | --- |
| baseline | 13.9, 4.9, 4.3 | 418, 24, 17 | 1,564, 50, 56 | 1.8%, 0, 0 | 4.5, 4.1, 3.8 |
| **now** | 4.2, 3.7, 3.9 | 11.5, 8.1, 8.0 | 28, 12, 13 | 0, 0, 0 | 3.8, 4.3, 4.3 |

The host withheld far more CPU from the baseline's first run than from any other. In an earlier benchmark there, `f1fd4d9`, the last version
without the commit log, had a p50 of 4.6 and 4.4 and a p99 of 10.4 and 9.3, and collapsed in a third run that the host disturbed.

## Cancels that went to disk

A profile of one shard under a closed loop had two thirds of the actions on the queued path. One in 200 was a cancel of an order that had filled
over 32 MB of history before. Its lookup went to disk, and everything behind it in that session waited. The memory cap already allowed three
times that tail, so it now keeps 80 MB. In 9 million actions, two runs a side, side by side on a slow and busy host:

| tail | disk lookups | the primary's thread, ns an action |
| --- | ---: | ---: |
| 32 MB | 47,285; 46,715 | 3,562; 3,516 |
| **80 MB** | 2,263; 2,273 | 3,009; 3,062 |

This only moves the edge. A flow whose cancels come later than ours will still find it.

## Small changes, timed in slices

The host's speed changed by a factor of two within an hour, which drowns a change of 5%. So one build held all the variants, and every process
switched between them by the clock, each 100 or 300 ms. One action in 16 was timed at each stage. Three spikes of 40 to 44 s on the slow host; each
variant is compared with the others of its run, in µs:

| run | variant | p50 | p90 | p99 | the median in bursts |
| --- | --- | ---: | ---: | ---: | ---: |
| 1 | as it was | 3,445 | 4,423 | 7,572 | 4,927 |
| | turns at least 60 µs apart | 3,489 | 4,550 | 7,804 | 4,995 |
| | 4,096 actions a turn before any is queued, for 512 | 3,471 | 4,666 | 7,792 | 4,937 |
| | the commit log's writer spins when idle | 3,440 | 4,448 | 9,058 | 5,443 |
| | the links to West don't poll | 3,453 | 4,398 | 6,728 | 4,933 |
| | **the matcher takes 2 KB a turn, for 8** | 3,421 | 4,326 | 7,314 | 4,650 |
| 2 | as it was | 3,454 | 4,571 | 7,133 | 4,946 |
| | the links to West don't poll | 3,422 | 4,506 | 7,823 | 5,278 |
| | that, and **2 KB a turn**; the rest build on this | 3,382 | 4,275 | 7,501 | 4,671 |
| | ship a batch after 2.5 KB, without waiting for the turn's end | 3,465 | 4,890 | 10,103 | 4,803 |
| | a pipeline: a second thread makes a shard's socket writes (commit `6907839`) | 3,948 | 5,669 | 11,441 | 5,343 |
| | the same in the gateways too | 4,715 | 7,392 | 12,958 | 6,614 |
| 3 | as above | 3,139 | 3,864 | 6,158 | 4,092 |
| | **the relay doesn't yield while it polls** | 3,100 | 3,682 | 5,713 | 4,118 |
| | that, and loops spin for 80 µs | 2,947 | 3,674 | 7,273 | 3,819 |
| | the relay sleeps | 3,152 | 3,849 | 6,024 | 4,145 |

A p99 here rests on about 1,000 samples in a few dozen episodes, and the links to West show how little it proves: best in one run, and worse in
the next. We kept only what also moved the p90.

System calls are 40% of a shard's thread and two thirds of a gateway's, so we expected the pipeline to win. But a loop that pays for its writes
batches by itself. Freed of them, it takes more turns and makes more packets for everyone, and each passes one more wake-up. Run-to-completion stays.

Reno in place of BBR on loopback changed no thread's load in one run, and was dropped.

## What is left

One action in 16 of a spike on the quiet machine, from North's and South's clients, with the commit log. The links' 2 ms are taken out. In µs:

| stage | mean | p99 | mean of the slowest 2% |
| --- | ---: | ---: | ---: |
| the generator sends it | 17 | 78 | 41 |
| the gateway has read it | 56 | 211 | 131 |
| the primary has read it | 85 | 276 | 220 |
| it is in a batch | 4 | | 62 |
| the standby has the batch | 73 | 185 | 101 |
| the standby has synced it | 319 | 734 | 585 |
| the client's site begins to match it | 80 | 382 | 232 |
| the gateway has the event | 79 | | 235 |
| the client has the ack | 62 | 191 | 143 |
| *all, with the links* | 2,775 | 3,664 | 3,751 |

We guessed that bursts decide the p99, since they hold 3% of the rows. They are a third of the tail. The sync is still the largest stage: a
write takes 150 µs, and a batch first waits for the one before. The rest is seven hops of 60 to 85 µs, each a loopback write and a wake-up.

On a slow host the hot shard's thread comes first. A burst gives it 2,000 actions at over 2 µs each, and its profile is flat: no method has more
than a tenth. That also bounds the highest rate and a replay. Only a second thread for the ID lookups or the matcher would halve it, and both now read
the books and the index without a lock.

## Thousands of sessions

With 4,800 sessions nearly every action costs its gateway a read and a write, ten times the rest of its work, and turns grow to 10 ms. We
moved the sockets past the first 64 to helper threads, with the core still on one (commit `229148f`). North's clients, on a Zen 3 machine
that ran everything, three runs a side, timed alternately, in ms:

| actions/s | one thread: p50 | p99 | two more threads: p50 | p99 |
| --- | --- | --- | --- | --- |
| 100,000 | 4.6, 4.4, 4.6 | 24, 19, 19 | 4.9, 4.8, 4.9 | 13, 12, 13 |
| 200,000 | 12, 11, 11 | 36, 36, 34 | 6.4, 6.6, 7.3 | 31, 35, 34 |
| 400,000 | 66, 41, 45 | 156, 94, 92 | 203, 62, 22 | 1,321, 1,374, 194 |

One saturated thread batches by itself. The helper threads made more system calls in all, and the generator, which pays the same, fell up to a second
behind. Four helper threads with no rest between turns were worse still. It should win where gateways have machines of their own, but so do more
gateways, and it lost at the rated peak. It was taken out. [Four more attempts](transport.md#a-crowd-of-sessions) followed.

The last row's runs also touched each heap in full at the start, which had cured stalls on small machines. With the usual sessions it showed no
gain (p99 30, 9.9, 8.7 against 25, 14, 9.6, following the host's noise), and the logs had no collection during a spike.

## A cold JVM can't take a spike

A new venue collapsed at 200,000/s, and the C2 compiler was still busy ten seconds in. Two bad seconds in ninety decide a p99.

| tried | result |
| --- | --- |
| Each node trades on a throwaway venue inside its own process | Not enough. Nine JVMs each compiled every module, and the compilers were still at half a core each when the load began. |
| Compiler directives keep C2 for the node's own role; less inlining; up to 12 s | It ends in 3 to 8.5 s. With the next line, first seconds had a p99 of 6 to 78 ms. |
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

## Tried before the cause was known

Each was timed alternately, three runs a side, and neither was kept. The interrupts' core drowned any effect.

| change | p99 without, ms | p99 with, ms |
| --- | --- | --- |
| Six shards, so that the hot one has 46% of the flow and not 51% | 99, 26, 22 | 386, 107, 82 |
| Index work and compilers at a lower priority, and four load threads for six | 72, 291, 301 | 1,012, 72, 23 |

Writing the history in pieces of 128 KB and not 512 KB left the syncs' times as they were.
