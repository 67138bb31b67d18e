# A site's loss and return at the peak

## The problem

North's return at the peak rejected 34,000 rows, and acks stopped for 240 to 420 ms at its loss, where 0.2.0 had 160 to 210. All runs below are `halyard load` at 400,000/s on a default cluster of 32 vCPUs, with North killed and started again, and no check.

## The gap

We suspected the lanes to West and the resting links. Neither is on the path: the link to West is already open, and South's gateways turn to the new primary 2 ms after its proposal. One trace each, on the hot shard, in ms:

| step | least | no steal | 3 cores stolen |
| --- | ---: | ---: | ---: |
| the silence | 120 | 120 | 121 |
| South syncs its promise, and proposes | | 2 | 2 |
| to West and back, with its syncs and its 1 ms beat | 70 | 76 | 85 |
| South syncs what it held back | | 2 | 19 |
| matching, the gateway and the client | | 4 | 29 |
| **the load's ack gap** | **190** | **205** | **255** |

So nothing had become slower. Each step needs a thread to wake, and a busy host delays them all. The hot and the calm shard had 202 to 222 ms in three calm runs. Nothing was changed; [the floor's own parts](takeover.md#why-the-gap-stays-near-200-ms) stand.

## Where a return's rejects came from

A throwaway build logged the caller of every 256th reject. Up to 6 cores were stolen in this run.

| rows | cause | now |
| ---: | --- | --- |
| 6,900 | North's four warm-ups took 13 to 15 cores of the one machine, and South's threads waited as long as they ran. | A local node warms up on its own site's cores, but [that is not enough](#sites-that-share-cores). |
| 23,400 | On that full machine, South's matchers took 185 ms over the turn in which North's gateways first followed them. It was little work: 50 ms of CPU over four matchers, in another run. | The same. |
| 3,700 | The library dropped its connection to go home. It rejected calls until the next logon, and those that passed an order in doubt. | It drains first; see below. |

In a second run, with no steal and the library changed, the return rejected 97 rows. A shard had gone home to an engine that was still warming up. Such an engine now says so in its status, and the 4.8 s count from the warm-up's end.
It still takes over when it must.

### Sites that share cores

On a slower 32-vCPU machine the return still rejected 123,000 rows with `e344f5f2`, and 157,000 to 237,000 with the changes above. There North's start fills its third of the cores, with 40 more threads waiting.
South's sequencers then waited for a core 40% of the time, although four to seven cores were idle. In one trace a sequencer got 2 ms in every 25 for 200 ms, and Linux didn't move it.

Each figure is the `OVERLOAD` rejects of one run, with the cores that the host withheld in brackets. North was killed 2 or 3 s into the spike, and started 3 to 5 s later.

| plan | this machine | another, alternately |
| --- | --- | --- |
| A site warms up on its own third, and all else runs anywhere | 132,000 (0.1 to 5) | 1,614,000 (9.3); 683,000 (3.7); 32,000 (0) |
| North and South also never use each other's third (`c49ed79f`) | 29,000 (0.9) | 15,000 (0.1); 547,000 (7.8); 15,000 (0) |
| From outside: all of North on nine cores, and nobody else there | 0 (0.1 to 5.3) | |
| **While a site comes back, each keeps to its own third** (`ReturnWatch`) | 0 (0.1 to 1.1); 0 in `scenario site-loss` (0.15) | |

The second plan's rejects came when North's feed node asked South for its replay. That filled the last third, where one of South's sequencers happened to be.
We first took its turns of 150 ms for work that the replay caused, but the profile showed a thread that wasn't running.

**Why not always?** In slices of one run, strict thirds raised the median of the slices' p99s from 6.0 to 7.0 ms at the peak, and from 10.2 to 11.2 at 1 million a second. A core for each busy thread [gained nothing](idle-loops.md#on-a-host-that-withholds-cores).
So `up` writes a file when it starts a site beside running ones, and the nodes keep apart for 40 s. The price is that North catches up more slowly, so acks wait for West some 10 s longer.

This mends the local cluster only. [On separate machines](time-on-separate-machines.md#norths-return) the return also rejected, on hosts that rejected without it too.

### Going home

| option | verdict |
| --- | --- |
| Log on at the new gateway first | Not built. Two connections would deliver the same reports, and orders on the old one would be fenced while under way. |
| Wait for a lull | Not built. A busy session has none. |
| **Hold new calls, let the old gateway answer, and then move** (`Intermission`) | Chosen. Calls wait for one ack and one logon, and for 250 ms at most. |

A move that a fault forces [still rejects](bugs/known-30-site-loss-rejects-elsewhere.md). The Python client doesn't go home by itself.

### Streams that are far behind

On [separate machines](machines.md), South's gateways shed 8% for 1.2 s when a cut of North ended. North's gateways followed from 20 s back, and each of their links was sent 128 KB after every 4 KB of matching, so the matchers' turns took up to 92 ms.
Streams that are over 4 MB behind now share one message a turn (`CatchUpTurns`). A fixed share of the time was not built, since it would leave an idle matcher idle. This change was not timed. A core with no reader now skips its gap, and that alone ended the shedding on those machines.

## Storms

North was killed just before each storm, once each, with no steal.

| | ack gap, ms | last row rejected, s after the kill | p99 of each 100 ms in the rest of the storm, ms |
| --- | ---: | ---: | --- |
| `cancel-storm` | 222 | 0.3 | 73 to 84 |
| `resubmit-storm` | 212 | 0.3 | 74 to 96, with the generator up to 15 ms late at p99 |

The new gateway had already ended [the shedding](storms.md). The storm of resubmissions still misses a p99 of 80 ms. `halyard scenario plain-storm-loss` plays both.

## A crowd: not built

In one run of `scenario crowd`, 10,000 sessions could all trade 738 ms after North froze, and 761 ms after one of its gateways did. The aim is 500. The library waits 305 ms for the silence, and gives the site's other gateway 50.
The other 380 ms are logons, and were not traced. They did not grow when twice as many sessions moved to twice as many gateways. A spare connection would save the 50 and the dial, so it would not reach the aim unless it also ended the silence sooner.
