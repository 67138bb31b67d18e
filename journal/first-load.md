# A new venue's first load

[The rounds and their end have since changed](cold-code.md).

## The problem

A first spike of 10 s had a p99 of 20 to 29 ms, and a later one about 9 ([the gateway's cores](gateway-cores.md#in-a-cluster)). All twelve nodes used their whole 12 s of warm-up.

We suspected classes, first touches of memory, growing tables, first files and TCP. So we logged each process's compilations, class loads and collections, and read each thread's CPU time and page faults every second.
All figures are from 32 vCPUs. *Busy* means that other work had the load average at 60 to 100.

| a first spike, before | calm, at 400,000/s | busy before the load, at 200,000/s |
| --- | ---: | ---: |
| the p99 of the first five 100 ms, in ms | 33, 22, 3, 3, 3 | 69, 52, 33, 35, 22 |
| the whole load's p99 | 3.1 | 40 |
| methods that North's engine optimized in the first second | 36 | 245 |
| the near engines' optimizing compilers in that second, in cores | 0.2 | 3.7 |
| classes that North's engine loaded during the load | 1 | 6 |

**It was the compiler.** The 245 were the order path itself, `Match.run` and `Journal.append` among them. The warm-up needed about 400 core-seconds, and had 12 s on 31 cores. So it just finished on a host at its fastest, and on no other.
Its own test for quiet could not have told, for three reasons:

- A round sent 40,000 actions a second by the clock. A slow venue took them in few, large turns, and code that runs once a turn never got its 5,000 calls.
- With a long queue, HotSpot raises its thresholds, compiles without counting, and drops every method that hasn't run for 50 ms. So the end of a warm-up emptied the queue.
- A starved compiler finishes little, and looked quiet. One lone engine stopped so with 1,448 methods optimized, of about 2,300.

## Decisions

| change | what it gave |
| --- | --- |
| **A round keeps 12 actions under way,** and ends by count | The calls no longer depend on the machine's speed. |
| **The optimizing compiler's queue has no feedback, and drops nothing** | Nor does what is compiled. On a busy machine, lone nodes that ran out of time still had 2,035 to 2,250 methods optimized. |
| **The compilers finish after each round,** and five or more rounds end when one costs them under 0.5 s of CPU | On a calm machine all twelve nodes are quiet after 10 to 12 s. Linux gives the threads' state and time, since the JVM's own list of its queue needs a safepoint. |
| **The limit is 20 s, and `up` waits for the engines** | A slower host gets the time that it needs. An engine serves while it warms up, so before, it could still be at it. |
| **Two gateways on the throwaway venue** | With one, no link got excerpts, though every real one does. |
| **An archive of classes for ZGC** | The launcher's archive was made with compressed pointers, so every node had silently refused it. 4,659 of a gateway's 7,700 classes now come from one. A build takes about 6 s more. |
| **No uncommon traps in the relays** | The near one threw away `Pipe.channelRead` and `Pipe.deliver` at the first order. |
| **A local gateway touches 1 GB of heap at the start,** not 256 MB | Its cores had up to 900 page faults a second in a first load, and now have at most two in all. |
| **On one machine, each site warms up on its own third of the cores** | A new venue still has them all. A site that came back at the peak had taken 13 to 15 cores from those that served. |
| **The fourth round is mostly mass quotes, stops and icebergs** | It has over 5,000 quotes, where the others have under 500. The plain path is compiled by then. A first load of stops had stalled for 40 ms, and was not timed again. |

They were not timed one by one.

## Before and after

A first spike of 10 s at 400,000/s on a new venue, on a slow host that ran nothing else. Commit `99f7b488` alternates with the same and these changes. Times are in ms, for the worse near site, and a *slice* is the median of the p99s of each 100 ms.
The generator counted the answers, and `check` was not run.

| | `up`, s | p50 | p99 | slice | the first second's worst 100 ms | rejected | the generator's lag, p99 | cores that the host withheld |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 27 | 10.6 | 706 | 22 | 1,516 | 97,026 | 25 | 4.6 |
| **after** | 33 | 5.4 | 16.5 | 11.6 | 19 | 0 | 1.7 | 1.8 |
| before | 25 | 5.5 | 83 | 11.1 | 127 | 2,145 | 5.9 | 1.4 |
| **after** | 34 | 4.0 | 14.0 | 7.6 | 28 | 0 | 0.9 | 0.2 |
| before | 23 | 3.6 | 18.0 | 6.1 | 54 | 0 | 0.8 | 0 |
| **after** | 30 | 3.5 | 7.4 | 6.3 | 17 | 0 | 0.3 | 0 |

Only the last pair is fair, since the host withheld more from the old code in the others. On a fast host `up` took 19 s both before and after, and the first 100 ms had a p99 of 8 against 33.

## Tried and dropped

| option | result |
| --- | --- |
| Rounds without a pause, until the JVM's queue is empty | Rare methods keep arriving, so it took 11 to 17 rounds, and 45 to 55 core-seconds a node against about 30. |
| No feedback in the quick compiler's queue either (commit `614f2d44`) | It scans its whole queue for each method, and took 5.4 and 6.1 s of CPU against 2.4 and 3.0. |
| Thresholds for the quick compiler twice as high | 2.2 and 3.0 s, which is no gain worth leaving rare code interpreted. |
| A low priority for the throwaway venue's threads | Not built. A serving engine's safepoint would wait for them. |

## What was not the cause

- **Memory.** An engine grows by 30 to 70 MB a second, but helper threads touch it first. Sequencers had no page fault in a whole first load, and all near matchers together at most 32.
- **A crowd.** With 10,000 sessions at 60,000/s on a busy machine, the first 200 ms had a p99 of 7.5 ms, and 6.6 in the next load. Logons are compiled while the crowd logs on.
- **A takeover.** Every round has a handover, so a standby has a primary's code. After North was killed, South proposed within 1 to 4 ms of the timeout, loaded no class, and threw no code away until acks had resumed.
- **The generator.** It optimized 6 to 15 methods in the first second, and as many in a second load.

## What is left

- **The first 100 to 200 ms still have a p99 of 8 to 28 ms,** against 3 to 6 in a later load. Matchers take turns of 4 to 9 ms there. What is compiled just then are sessions' first claims, new books and firms' counts, so we suspect those, but have no trace.
  The throwaway venue has one shard, one firm and five sessions. The relays get no rehearsal, and the near one optimizes 23 methods in the first second.
- **On a slow host the warm-up still meets its limit,** and `up` takes 30 s or more. It costs about 380 core-seconds on a fast host, which is no less than before, and 630 on a slow one.
  Of those, 233 are the optimizing compilers, 54 the quick ones and about 260 the throwaway venues. The order path is compiled by then, and what came later was mostly Netty's queued writes.
- **A run on that slow host had a first p99 of 20 ms and a second of 6.4.** The host withheld 1.4 cores from the first and none from the second. We don't know whether first touches of the guest's memory cause that.
- All twelve nodes compile much the same code, and Java 17 can't share or store it. Lower thresholds with shorter rounds, and no inlining across Netty's pipeline, were not tried.
