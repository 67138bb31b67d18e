# A sequencer that gets no core

## The problem

Shards changed primary with no fault when a host withheld cores. A sequencer's thread that stands still for 120 ms looks just like a dead site, and [repeating statuses in a long turn](bugs/known-15-cold-venue-takeovers.md)
helps only a thread that runs. A longer timeout would add as much to every real takeover.

## What does and doesn't cause one

Each is one run, before this change.

| load | longest turn of a sequencer | takeovers |
| --- | --- | ---: |
| Two shards on four cores beside other builds, offered 300,000/s | 631 ms, of which it ran for 49 | 0 |
| The same, offered 500,000/s by a generator on other cores | 1,082 ms, of which it ran for 89 | 0 |
| 20,000/s, with only North's sequencer thread stopped for 150 ms by `ptrace` | | 1 |

We had expected the first two to fail. But Linux gives a waiting thread a slice every few tens of milliseconds, and that is enough for its pulse. The case that is left is a thread that doesn't run at all: its virtual
core is withheld, or it waits for a page. Neither of the first two loads had ended 12 s after its schedule, so they say nothing about answers.

## Options

| option | verdict |
| --- | --- |
| Lengthen the timeout after late heartbeats | Not built. The first stall comes with no warning, and a site that dies on a busy host would be replaced late. |
| Send all heartbeats from another thread | Not built. A status belongs to the sequencer's state, and must keep its place among the batches. |
| Ask the primary's machine before standing | Not built. It adds a round trip, and a frozen process's kernel answers too. |
| **A second thread speaks up while the sequencer is overdue** | Chosen. |

Each sequencer thread has a `Sentry`, which sleeps until 40 ms after that thread's last turn. If there has been none since, it sends `HeldUp` every 20 ms, on a lane of its own to each peer. The peer then fares as if
the last status had been repeated. A dead, frozen or cut-off process says nothing, and so is replaced as soon as before.

The sentry has an allowance of 480 ms, which refills while the sequencer runs. So a stuck one is replaced after about 0.6 s, and so is one that stands still for over half of the time. The bound is not higher because gateways drop
a link after 600 ms, and what they had sent on it would then end as unknown.

A backup's sentry speaks too, so that its primary doesn't stop leading. No safety rule reads any of this. An order pays nothing, and a turn one store.

## Result

North's sequencer thread was stopped by `ptrace` at 20,000 actions a second, on a machine that ran other work. One run.

| stopped for, ms | 150 | 250 | 400 | 500 | 3,000 |
| --- | ---: | ---: | ---: | ---: | ---: |
| takeovers | 0 | 0 | 0 | 0 | 1, after about 0.6 s |
| rows rejected | 0 | 910 | 1,530 | 2,520 | 2,120 |

Before, the first stop caused a takeover that rejected 863 rows. So past about 250 ms, waiting rejects more than a takeover did. It spares the handover back, and it can't set off a chain of elections on a host where the successor is as starved.

`halyard scenario starved --seconds 5` ran once on 32 quiet cores. It can freeze only whole processes, for under 60 ms at a time, so it doesn't need the sentry. `StarvedSequencerTest` and the simulator's seeds hold up the thread alone.

| | takeovers | slowest answer, ms | rejected | p99, ms | the generator's lag at most, ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| the peak, with each engine and gateway frozen for a quarter of the time | 0 | 170 | 0 | 107 | 12 |
| 2 million/s, without retries | 0 | 115 | 1.0% | 55 | 59 |

## What is left

- A stall that holds up the sentry too, such as a safepoint or a withheld core that both need, still causes a takeover after 120 ms.
- A matcher that stands still for 480 ms hands its shard over, as before.
- Gateways don't hear the sentry. They reject new orders once the primary has been silent for 180 ms.
