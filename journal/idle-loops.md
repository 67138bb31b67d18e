# Idle loops, and where an ack's threads run

## The problem

With 14 of 32 cores idle, the slow acks still spent most of their excess with a sequencer that wasn't running. Folded by the time of day, the p90 was 3.0 ms, but 4.0 in the 2.5 ms on each side of every 50th.

That is when [resting links](gateway-cores.md#a-core-without-sessions) hear how far the history has come. Some sixty idle loops then wake together, for about 0.2 ms each, as their caches are cold.
In those 2 ms the sequencers got a fifth less of their cores than otherwise. We believe that Linux takes a halted virtual core for a busy one, and so wakes a thread where its waker is.

**A wrong guess** was the matcher's walk through 50 ms of history for those links. It takes 0.2 ms.

## Plans of cores

One run of 30 s at 400,000/s, and one of 17 s at 1 million, changed the plan from outside three times a second. Cells are p50 / p90 in ms, and the median of the slices' p99s. The host withheld under 0.4 cores.
Moving 1,500 threads disturbs a slice, and the disk stalled in some, so only the first two figures are firm.

| plan | 400,000/s | 1 million/s |
| --- | --- | --- |
| as it was | 2.59 / 3.44, 3.9 | 3.93 / 12.0, 11.1 |
| **an ack's threads anywhere, and all others on the last third** | 2.56 / 2.99, 3.6 | 3.74 / 6.9, 11.5 |
| and an ack's threads kept off that third | 2.60 / 3.88, 4.1 | 3.96 / 13.3, 18.5 |
| a core each for sequencers, gateway cores, matchers and relays | 2.62 / 3.43, 4.0 | 3.71 / 6.0, 10.8 |
| the same, with matchers that poll and no yielding | 2.53 / 2.91, 3.6 | 3.52 / 5.7, 9.6 |

The second is nearly as good as the last, needs no plan, and can't pin a thread to a core that another program has. So a loop of a gateway or feed node now steps aside after a second under a quarter of a core, unless it has a session that sends orders (`LoopPlace`).
After that, the p90 at the 50th ms was 2.9 against 2.7.

It applies only where the whole venue shares a machine. A deployed node has a tenth as many idle loops beside it, and an operator can still [pin its threads](../docs/deployment.md).

### On a host that withholds cores

The same on an EPYC whose host withheld 1.0 to 1.5 cores, with a new plan each second. Cells are the medians of the slices' p50s and p99s, in ms.

| plan | 400,000/s | 1 million/s |
| --- | --- | --- |
| **as chosen** | 3.17, 6.0 | 4.53, 10.2 |
| a third for each near site, and the generator on those two | 3.20, 7.0 | 4.24, 11.2 |
| a core each for the threads that poll | 3.16, 6.1 | 4.45, 11.2 |
| and matchers and the generator off those cores | 3.21, 6.2 | 4.94, 13.1 |
| a core each for those too | 3.45, 6.1 | 5.01, 47 |

We had expected pinning to win here, and it didn't. At the peak, all of an ack's threads together waited for only 0.1 cores, a tenth of what the host withheld.
With North dead, letting West's sequencers off the last third changed nothing either: the p99 was 74.2 ms both ways, of which 70 are the link.

## Polling

Before that change, in one sliced run of 21 s at 400,000/s:

| | p50 | p90 | slices' p99 |
| --- | ---: | ---: | ---: |
| **sequencers and gateway cores poll** | 2.77 | 3.71 | 6.2 |
| gateway cores rest, for a turn every 60 µs | 2.80 | 3.55 | 5.0 |
| every 100 µs | 2.88 | 3.82 | 5.5 |
| sequencers too, 60 µs | 2.98 | 3.95 | 6.2 |
| sequencers too, 100 µs | 3.12 | 3.84 | 5.6 |
| nobody polls or rests | 3.00 | 5.78 | 7.3 |
| matchers poll too | 2.71 | 3.51 | 5.7 |

With idle loops aside, the beat of 60 µs cost 0.11 ms of the median and gained nothing. So the near gateways still take 4 cores at the peak, where the target is 2.5. Two fifths of that is sending and receiving.

On a host that withheld 13 cores, a beat of 100 µs for both gave a p50 of 49 ms against 66, and a p99 of 238 against 611, in one such run. `beat_micros` sets that. Choosing it by the steal is not built.
