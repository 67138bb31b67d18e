# The gateway's threads and its cost for each action

## The problem

[Pools](worker-pools.md) and [the uplink](uplink.md) made a few sessions slower. With 50 at 400,000 actions a second the p99 was 9.3 ms on 12 cores of the gateways, where 0.2.0 had 7.1 on 4.
A loop that isn't paced fills its core however little it carries, since its turns only get smaller. So the cores followed the number of busy threads.

Loads are from an outside open-loop client, on 32 vCPUs with a shared host. Times are in ms. *Sliced* means that one run changed variant every 400 ms, and a cell is the median of 6 to 9 slices.

## Each change

| change | without | with | how it was measured |
| --- | --- | --- | --- |
| **The first binary worker runs the uplink, and workers fill in turn,** 32 sessions each | 7.4 cores in these threads | 4.0 | 50 sessions, one run each; the first had 3 cores stolen |
| | p50 8.4, p99 32 | 6.3, 26 | 10,000 sessions. The busiest logged on first, which favours it. |
| **The replica cuts that worker's events,** and workers without topics skip blocks together | dealing took 15% of the thread | about 2% | profiles; the second was of an overloaded thread, which flatters it |
| **Bounds checked once for a Submit's or an Ack's block** | 643 and 684 ns | 481 and 493 | `GatewayBenchmark` with a node's JVM flags, the best hundredth of its windows on a busy machine |
| **Attempts found in the order sent,** and hashed only if passed over | 640 and 652 ns | 643 and 684 | The same, so with a hot cache. On a cluster the chains' misses had taken 3% of the thread. That gain was not confirmed. |
| **1.6 µs between turns for each session, not 0.8** | p50 6.3, on 6.8 cores | 5.6, on 6.2 | 10,000 sessions, sliced; no clear change in the p99 |
| **Frames go straight to a plain socket** | 1.33 cores | 1.24 | Gateways side by side, 1,500 sessions each. Two others differed by more, so it is within the noise. |

Three were not timed alone:

- Every core compared all listings with the directory at each change of rules, and every 50 ms while a shard was out of touch. In an overload that was nearly half of the idle workers' time.
- A turn's orders leave before its acks are made.
- A worker without sessions wakes every 30 ms, not 15.

With the first change, an action cost a gateway 0.57 system calls with 50 sessions, and 1.9 with 10,000: 0.7 reads, 0.9 sends, and under 0.01 writes to wake another thread.

## The price of one thread

Filling made a site's loss in `resubmit-storm` collapse. The lost site's sessions joined the survivor's on one thread: 1.2 million were rejected, against 0.29 million when spread. Filling a second worker with them
still rejected 0.7 million. So sessions that come to a gateway that is trading are spread at once.

That is only half a cure, since those that came before still fill their thread. On a busier host, with the generator 0.5 to 0.8 s late:

| in that storm | rejected, millions | South's p99.9, s | last reject, s after the kill |
| --- | --- | --- | --- |
| **the first sessions together** | 1.35, 0.86 | 6.6, 3.6 | 6.7, 4.7 |
| all spread; another run overran its 75 s | 0.76 | 2.0 | 4.8 |

We kept filling for the plain spike's p99 and cores. Giving the uplink a thread in `Uplink.threadsFor` spreads all. To have both, a live session must be able to move to another worker, which was not built.

## Plans of cores

Threads were pinned from outside, sliced, with the host stealing under 0.1 core. All of the venue's other threads were kept off the pinned cores, but not the client's.

| plan | 50 sessions: p50 / p99 | 10,000 |
| --- | --- | --- |
| **none** | 4.0 / 7.3 | 6.3 / 26 |
| none, and polling for 50 µs | 3.8 / 6.6 | |
| a core for each sequencer and first worker | 3.9 / 7.2 | 6.2 / 37 |
| the same on the lowest cores | 4.0 / 9.6 | |
| the same, polling for 300 µs | 4.3 / 9.2 | |
| and for each matcher | 4.0 / 8.2 | |
| and two further workers to a core | | 5.3 / 27 |
| the ack's threads share 16 cores | 4.0 / 7.5 | |

We had expected a third off the p99, as pinning gave with `halyard load` pinned too. But with few sessions the gateways and sequencers hardly wait for a core. With a crowd there are 32 such threads and
a client, and no plan has room for them. So `--pin` is an operator's choice, and `halyard up` has no plan.

## Against 0.2.0

Alternately, on new venues, for 3 to 5 s. The first run of 0.2.0 had 3 cores stolen, and the others under 0.2. The newer build also has a changed engine and runs feed nodes, and the machine was 3 to 4 cores busier.

| load | 0.2.0: p50 / p99 | now | gateways' cores |
| --- | --- | --- | --- |
| 50 sessions, 400,000/s | 4.7 / 12.0, 3.6 / 5.9, 3.4 / 5.9 | 3.9 / 7.2, 3.7 / 6.4, 3.7 / 6.4 | 4.2; now 4.9 to 5.2 |
| 50, 1.2 million/s | 11 / 62, 5.4 / 18, 5.1 / 17; up to 0.9% rejected | 11 / 1,876, 7.1 / 31, 7.9 / 545; up to 3.1% | 4.3; now 5.3 to 5.5 |
| 50, 2 million/s | | 98 / 2,000; 26% rejected | 5.4 |
| 10,000, 400,000/s | | 9.0 / 81, 6.3 / 56, 6.4 / 41 | 10.1 to 10.6 |
| the same at equal rates | | 29 / 196 | 11.5 |

The newer build's runs at 1.2 million/s came right after its crowd, and 0.2.0's did not. With a crowd the client's own sending was 7 to 12 ms late at the p99, and 52 at equal rates.

## Tried and dropped

| variant | result |
| --- | --- |
| 150 or 300 µs between the first worker's turns | 3.8 and 3.6 cores against 3.9, for 0.2 and 0.3 ms at the median. |
| A counter's digits packed eight at a time | 474 and 504 ns against 481 and 493. |
| No bounds checks at all; with traps and a collector without barriers too | 518 and 420 ns against 712 to 773. A gateway reads strangers' bytes, and must not pause. |

Flat attempts outside the heap were not built: the whole table is now 7% of the benchmark. Nor was io_uring, since [the cost of a send is in TCP](transport.md#a-crowd-of-sessions).

## What is left

- A crowd's worker spends 39% in sends and 7% in reads. It waits for a core half as long as it runs, while some are idle.
- On a busy host the first worker's own code took five times what the benchmark shows, with a flat profile. Its cost on a calm cluster was not measured again.
- A replica now sends each gateway two streams, so twice the blocks' headers. It could merge empty excerpts.

## Why filling stayed

We ran the site's loss in `resubmit-storm` once more for each, in turn, on a machine that was also compiling. Each release had its own generator.

| | rejected | last reject, s after the kill | North's p99.9, ms | the generator's lag at the p99, ms |
| --- | ---: | ---: | ---: | ---: |
| filling, with late arrivals spread | 302,000 | 3.5 | 1,913 | 91 |
| all spread | 280,000 | 3.1 | 2,001 | 134 |
| 0.2.0 | 1,604,000 | 6.7 | 2,855 | 427 |

That shows no gain to pay seven cores for. At 1.2 million/s with no fault, though, one run of filling rejected 22%, where 0.2.0 had a p99 of 29 ms and no reject a minute later, on a calmer machine.
The hot matcher was 86% busy against 50%, some of it on the retries. We have not found which stage gives first.
