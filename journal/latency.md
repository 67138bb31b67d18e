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
action, a sync took 0.6 to 1.5 ms, and the hot shard's tail was up to twice a cold one's. There the cost of an action decides. One
journal for all of a node's shards would have the benefits of both, and has not been built.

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

## What is left

Each batch carries its stamp, so every stage can be timed from it. One spike of 20 s on the quiet machine; the hot shard, led by North, in ms:

| since the stamp | p50 | p99 |
| --- | --- | --- |
| South has the batch | 1.08 | 1.57 |
| South has synced it | 1.57 | 2.31 |
| North begins to match it | 2.71 | 3.63 |
| North has matched it | 2.72 | 3.65 |
| *the whole time in a North gateway, all shards* | 2.88 | 4.58 |
| *the whole time at a North client* | 3.04 | 5.41 |

The links are 2 ms of that. A write takes 0.24 ms, and a batch waits as long again for the one before it. Matching no longer shows. No stage
owns the tail: each of about eight wake-ups adds 0.1 to 0.5 ms at its own p99, and the generator's lag 0.3. To reach 1.2 times the floor
would take fewer wake-ups or cores to spin on, and fewer journals on the disk.

## Thousands of sessions

With 4,800 sessions nearly every action costs its gateway a read and a write, ten times the rest of its work, and turns grow to 10 ms. We
moved the sockets past the first 64 to helper threads, with the core still on one (commit `229148f`). North's clients, on a Zen 3 machine
that ran everything, three runs a side, timed alternately, in ms:

| actions/s | one thread: p50 | p99 | two more threads: p50 | p99 |
| --- | --- | --- | --- | --- |
| 100,000 | 4.6, 4.4, 4.6 | 24, 19, 19 | 4.9, 4.8, 4.9 | 13, 12, 13 |
| 200,000 | 12, 11, 11 | 36, 36, 34 | 6.4, 6.6, 7.3 | 31, 35, 34 |
| 400,000 | 66, 41, 45 | 156, 94, 92 | 203, 62, 22 | 1,321, 1,374, 194 |

One saturated thread batches by itself. The helpers made more system calls in all, and the generator, which pays the same, fell up to a second
behind. Four helpers with no rest between turns were worse still. It should win where gateways have machines of their own, but so do more
gateways, and it lost at the rated peak. It was taken out.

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
