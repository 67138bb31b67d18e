# Cold code: a new venue, a restart and a site's return

## The problem

A new venue rejected orders in its first second, nobody could cancel for 26 s after a restart of all nodes, and a site's return took 28 s. Most of that was [the warm-up](first-load.md).
We guessed that a takeover or a storm takes branches that the warm-up never did, and that the hot loops then lose their compiled code.

*Busy* means that other work had the load average at 25 to 110. CPU times from there vary by a third.

## What the logs showed

Each node logged its compilations and class loads (`-Xlog:jit+compilation=debug,class+load`).

**The guess was mostly wrong.** Nodes already compile without traps for untaken branches. In a plain takeover South's engine threw away four optimized methods, all of them about pledges and links, and its gateway none.
What is left is code that names a class or a lambda that has never been used. With North lost in a storm of cancels, South's engine loaded 85 classes within 5 s, and threw away 14 methods:

| first use | thrown away |
| --- | --- |
| clients that move | `InboundRequests.obey`, and the gateway's `RequestReader.dispatch` |
| compressing a backlog, which spent 16 ms of a sequencer's turn loading classes | `Shipper.prepare`, `Packer.prepare` |
| a checkpoint | `SessionRecords.restamp`, `Exposures.addTo` |
| shedding | `Backlog.forEachOverdue` |

That run had the shorter rounds below, but neither their small limits nor the loading of all classes. It was not logged again with them.

**The old warm-up repeated itself.** A lone engine on a busy machine took 47 core-seconds. The optimizing compiler had 17, two thirds of them for the first round. Each of the five later rounds cost the throwaway venue over 2 s, to compile little.

## Decisions

| change | what it gave |
| --- | --- |
| **A fifth of the usual thresholds, and a fixed list of shorter rounds** | A lone engine takes 26 to 32 core-seconds, from 47, and a gateway 33 to 38, from 59. About 3,100 of an engine's methods are optimized, from 2,050. These figures include the next two rows. |
| **Methods that run once a turn or a packet are not inlined** | The optimizing compiler took 12.6 s against 16.7, in one pair. |
| **A storm** (`WarmUpStorm`): eight new firms overload deep books, sweep one, and then cancel and resubmit through a handover and a gateway's loss | It takes about a second, and draws some 22,000 `OVERLOAD` rejects. |
| **Small limits, and West away after the first round** | Checkpoints, lookups on disk, pledges and compression all come within the rehearsal. Its direct memory is 113 MB, from 250. |
| **A node loads all its own classes first** (`OwnClasses`) | It takes 0.2 to 0.35 s, and was not timed alone. It is done before the node's threads start, since initializers that race can deadlock. |
| **A gateway serves cold if it is called for** (`FirstShardWatch`) | It sends to a primary 8 s after its start, and no longer only after its warm-up. |
| **The warm-up waits for a primary that has replayed its journal** | Beside twelve warm-ups, the first election came 4.3 s after the replicas had opened. It then came after 2.4. |
| **`up` starts the relays beside the nodes,** unless a fault is in force | The nodes start 1.3 s sooner. |

With the new thresholds and limits on inlining, `halyard costs` gave the gateway 2,318 ns against 2,325, the matcher 838 against 831, and the sequencer 721 against 666. In the same pair, the sequencer of 0.5.0 had 638 against 659.

### Who calls for a gateway

| option | verdict |
| --- | --- |
| Always listen at once | Not built. Clients would come home to a cold gateway at the peak. |
| Try the other gateways' ports | Not built. Those are open only to firms, and an open port doesn't show that a gateway is warm. |
| **Shard 0's replicas say so in their status,** if they have no gateway or are warming up themselves | Chosen. A gateway obeys the primary, or both near replicas. Silence, or a replica of 0.5.0, means that it waits as before. |

## Before and after

`6084ad78` alternates with the same and all these changes, on a quiet machine of 32 vCPUs. Each run starts a new venue, sends 1 million actions a second for 10 s, and then kills and restarts all nodes under 2,000 a second. `check` passed on each first load's sample.
The changes were not timed one by one. The first run of the old code is lost, since its generator was not ready in time.

| | `up`, s | its core-seconds | the first second's worst 100 ms, p99 | the whole load's p99 | rejected | the generator's lag, p99 | first acks after a restart, s | cores withheld |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 35.3 | 747 | | | | | | |
| **after** | 28.3 | 650 | 77 | 137 | 93,102 | 8.9 | 11.0 | 0.9 |
| before | 31.3 | 689 | 877 | 134 | 81,933 | 4.0 | 26.4 | 0.1 |
| **after** | 27.4 | 632 | 45 | 29 | 0 | 3.0 | 12.8 | 0 |
| before | 31.0 | 690 | 113 | 63 | 0 | 2.6 | 26.3 | 0.1 |
| **after** | 25.8 | 591 | 39 | 25 | 0 | 2.5 | 10.1 | 0 |

Latencies are in ms, for the worse near site. The run with rejects was slow throughout, and worst in its tenth second.
The load cost the same: matchers took 38 to 39 core-seconds against 38 to 40, sequencers 17 to 18 in both, and the gateways' cores 26 to 27 against 26.

## Tried and dropped

Each is one lone engine on a busy machine.

| option | the optimizing compiler, s | verdict |
| --- | --- | --- |
| `FreqInlineSize=100` | 9.8 against 16.8 | `halyard costs` had each stage but the turn 3 to 5% dearer, for good. |
| `FreqInlineSize=180`; `InlineSmallCode=500` | 14.3; 15.6 | Too little. |
| `MaxInlineLevel` 6 or 9; `MaxInlineSize=20` | 18.7, 18.1; 17.8 | No gain. |
| Fewer loop optimizations | 12.5 against 16.7, and 19.4 against 16.8 | No clear gain. |
| The usual traps | 24.2 | They compile more, since so much is compiled twice. |
| Lower thresholds only for Halyard, Netty and Agrona | 12.7 against 11.3 | The quick compiler also took 4.4 s against 2.7. |
| `InlineFrequencyCount` 1,000; 4,000 | 10.2; 6.5 | **The next to try.** Only calls that are nearly always made are inlined. What it costs an action was not measured. |
| Closing the throwaway primary in the storm | | Its successor acked nothing for about 3 s, at a timeout of 1 s. We didn't find out why, and hand over instead. |

## What stands in the way

- **A new venue at 1 million a second has a p99 of 25 to 29 ms, not 10.** On that host its later seconds have slices of 17 to 57 ms too, so most of that is not the start. The first 100 ms have about 40.
  Two runs on another host had p99s of 14 and 88, with no reject. The 88 was one stall of 110 ms in which no thread logged a long turn, and it was not traced. The relays still get no rehearsal.
- **First acks come 10 to 13 s after a restart, not 5.** In one log, twelve JVMs took 4.4 s to touch their heaps and read their command, venue and keys. The election came at 7 s, and the gateways at 7.7.
  We take the rest to be the cold replay of up to 60 MB of journal on each shard, after 10 million actions. So even an empty venue would miss 5 s on one machine.
- **A restart in a spike was not measured,** though gateways now meet it cold.
- **A site's return still takes 26 s, with slices of up to 274 ms,** though with no reject. That is one run at 400,000 a second, before the warm-up waited for replays. Its four nodes need over 150 core-seconds, and have ten cores.
  The engine had caught up after 15 s, and a gateway listened after 21.
- **Twelve nodes still spend about 600 core-seconds,** where a node that is alone needs about 30. The optimizing compilers are 40% of it, and all compile much the same code.

## A restart in a spike

One run at 8b99c1fd, with 32 cores to itself, of which the host withheld up to two at times. Every node was killed 10 s into 400,000 actions a second, and started again at once.
The shards acked about 180,000 a second in the next 20 s, and 356,000 between 50 and 60 s. `up` returned at 53 s, and the last reject came at 61. No row was left unresolved.
So rejects ended 9 s after `up`, but over 40 s after the first acks, where the aim is 30. Gateways that serve cold probably slow their own warm-up, but that was not traced.
