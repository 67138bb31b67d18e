# Where the time goes on one machine

The main job at full size: `halyard load --profile spike --seconds 90` on a new default venue, with no fault and no feeds. [Separate machines](time-on-separate-machines.md) have their own table, with a site's loss.

## With the bug fixes of level 9, before any work on speed

This is de7748d5, on a guest of 32 vCPUs (AMD EPYC), one run each. A patch notes the time at 11 points, for each batch and for one ID in 64. Times are in ms, for North's and South's clients, and include the links.
The last three columns are the means of the typical ack (the 40th to 60th percentile) and of the slowest 1%, and the share of the slowest 1% that lost most in that phase.

### The plain spike

The limit is `halyard floor --bursty --rate 400000`, just before. Nothing was rejected, the generator's lag had a p99 of 0.3, and the host withheld 0.2 cores.

| | the whole job | p50 | p99 | p99.9 | the last ack |
| --- | ---: | ---: | ---: | ---: | ---: |
| the limit | 90 s | 2.65 | 3.12 | 3.45 | 4.0 |
| `spike --seconds 90` | 90.1 s | 2.91 | 5.03 | 11.1 | 81 |
| over the limit | 1.0 | 1.10 | 1.61 | 3.2 | |

| phase | half | 90% | 99% | last | typical | slowest 1% | why last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| due, until the generator sends | 0.08 | 0.13 | 0.32 | 5.4 | 0.08 | 0.22 | 2% |
| until a gateway has sent it on | 0.05 | 0.12 | 0.24 | 6.6 | 0.06 | 0.20 | 1% |
| until it is sequenced, for half of them in the other site | 0.65 | 1.11 | 1.37 | 10 | 0.56 | 1.04 | 13% |
| until it is synced in the gateway's site | 1.14 | 1.46 | 2.05 | 65 | 0.81 | **4.10** | 31% |
| until it is final there | 1.38 | 2.27 | 2.80 | 52 | 1.11 | **2.24** | 26% |
| until it is matched | 0.09 | 0.25 | 0.97 | 16 | 0.10 | **1.42** | 26% |
| until the gateway has the event | 0.05 | 0.11 | 0.20 | 3.6 | 0.06 | 0.13 | 1% |
| until the client has the ack | 0.12 | 0.19 | 0.35 | 4.5 | 0.12 | 0.23 | 1% |
| **in all** | 2.90 | 3.48 | 5.00 | 79 | 2.90 | 9.59 | |

The last were last by waiting for the one disk, which once stalled for 65 ms, and by the hot instrument's work: its shard has half of them.

| threads of North and South | cores | computing | sending and receiving | polling | ready, with no core | asleep, waiting for |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| 4 gateway cores | 3.9 | 32% | 54% | 14% | 0.0 | |
| 4 sequencers | 3.9 | 37% | 48% | 15% | 0.0 | |
| 4 matchers | 1.4 | 95% | 2% | 3% | 0.0 | final batches |
| 4 sync threads | 0.4 | | | | 0.6 | the disk, which was busy 84% of the time with 215 MB and 12,000 flushes a second |
| all threads, with West and the test bed | 19.3 | | | | 1.6 | |

Cores are from `schedstat`. The shares are from two seconds of `perf`'s samples, sorted by the kernel function's name, so a polling thread's own loop counts as computing.

### A site dies as a storm begins

The first version of `storm-loss` with sweeps, at 800,000/s for 3 s. This is the 5 s from the loss.

The limit: the takeover takes 190 ms, and then each ack needs West's 70. What is due at the moment of the loss can be acked at about 260 ms at best.
The first 40 ms hold 1% of these 5 s, so the least p99 is about 220 ms. It was **548**, or 2.5 times that. The last reject came after 0.5 s.

| phase | half | 90% | 99% | last | typical | slowest 1% | why last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| due, until the generator sends | 0.09 | 0.35 | 24 | 56 | 0.14 | 0.15 | |
| until a gateway reads the attempt that wins | 0.08 | 1.2 | **403** | 715 | 0.16 | **479** | 100% |
| until that has credit, and goes to the primary | 0.00 | 8.1 | **171** | 253 | 0.00 | 49 | |
| until the sequencer reads it | 0.19 | 2.0 | 8.6 | 21 | 0.34 | 2.4 | |
| until it is sequenced | 0.00 | 3.1 | 16 | 63 | 0.22 | 2.4 | |
| until it is synced in South | 0.42 | 4.3 | 15 | 74 | 0.66 | 3.7 | |
| until West's sync is known | 72 | 78 | 94 | 105 | 72 | 81 | |
| until it is matched | 0.54 | 7.0 | 18 | 74 | 0.68 | 8.1 | |
| until the gateway has the event | 0.13 | 0.86 | 9.4 | 58 | 0.20 | 2.2 | |
| until the client has the ack | 0.18 | 1.4 | 17 | 45 | 0.23 | 6.0 | |
| **in all** | 75 | 132 | 548 | 900 | 75 | 634 | |

In the storm South's six gateway cores ran 66 to 99% of the time, half of it computing, its two sequencers over 90%, and its busiest matcher up to 65%. All threads took 24 cores.

**The last were last by waiting, and all were North's clients.** We had expected the emptied table of IDs, but that costs 2 to 3 ms here. The Java library gave its gateway 300 ms of silence, then rejected what it held and paused.
So South first saw those actions 420 to 470 ms after the loss, and they then queued for credit for another 50 to 100. South's own clients had a p99 of 260 ms at worst. What must change is how they coordinate.

The IDs were cheap in this run alone: in another of the same flow they [cost two seconds](ids-across-a-takeover.md).
These tables were not taken again after the changes that they led to. [Losing a site in a storm](loss-in-a-storm.md) follows the bottleneck from here.

# Earlier: release 0.5.0

## Method

One guest of 32 vCPUs (Emerald Rapids) runs the three sites, the links and the load. Its speed changes by the minute although little is withheld, so that one build's median ack was 2.5 ms in one run and 2.8 in the next.

A throwaway patch notes the time at 14 points, for each batch and for one action in 32. Threads' time is from `schedstat`, and from `perf`'s samples in a shorter run.
To see why an ack was slow, we count the samples of whichever thread held it, for as long as it did. That found [the heaps](heap-growth.md) and [the idle loops](idle-loops.md), which no plain profile had shown.

## Beside the limit

The limit is `halyard floor --bursty`: the same links, arrivals and two syncs, with no product. 2 ms of it is the round trip. Each row is one run, and times are in ms.

| | the whole job | p50 | p99 | p99.9 | the last ack | the generator's lag, p99 | cores withheld |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| the limit | 90 s | 2.27 | 2.46 | | | | |
| e344f5f2 | 90.1 s | 2.89 | 7.9 | 24 | 100 | 0.58 | 0.2 |
| with the new heaps, [warm-up](first-load.md), [matcher threads](many-shards.md) and idle loops; traced | 90.1 s | 2.81 | 5.5 | 9.8 | 19 | 0.19 | 0.1 |
| that, over the limit | 1.0 | 1.24 | **2.2** | | | | |

Nothing was rejected. West's clients had 76.4 and 79.0 ms, beside their 72 or more. The rest of this page is about the third row.

## Each phase

How long after it began a phase had ended for half of the acks, for 90%, for 99% and for the last, in µs. The links' 2,000 are left out. The last two columns are means, and add up.

| phase | half | 90% | 99% | last | the typical ack | the slowest 1% |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| due, until the generator sends | 66 | 110 | 204 | 5,764 | 67 | 164 |
| until a gateway has read it | 51 | 130 | 359 | 5,974 | 63 | 246 |
| until it is sequenced | 72 | 162 | 529 | 6,805 | 82 | 463 |
| until its batch is sealed | 2 | 18 | 192 | 2,077 | 4 | 121 |
| until the standby has it | 36 | 68 | 225 | 6,907 | 41 | 242 |
| until the write before has ended | 85 | 212 | 664 | 11,739 | 91 | **1,007** |
| its own synced write | 96 | 273 | 761 | 11,819 | 113 | **686** |
| until the sequencer sees that | 6 | 21 | 118 | 6,917 | 9 | 87 |
| until it is final in the client's site | 62 | 193 | 671 | 7,483 | 74 | 411 |
| until it is matched | 43 | 164 | 738 | 7,286 | 50 | **845** |
| until the sequencer has the events | 38 | 123 | 348 | 7,856 | 43 | 279 |
| until the gateway has | 50 | 119 | 265 | 6,565 | 60 | 197 |
| until the client has the ack | 104 | 178 | 338 | 4,630 | 108 | 292 |
| **in all, with the links** | 2,810 | 3,520 | 5,520 | 18,310 | 2,805 | 7,040 |

## The threads' time

In cores, for North and South together. The shares are from the shorter run.

| threads | running | computing | sending and receiving | polling for input | ready, with no core | asleep, waiting for |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| 4 gateway cores | 4.0 | 35% | 42% | 23% | 0.1 | |
| 4 sequencers | 3.9 | 40% | 32% | 28% | under 0.05 | |
| matchers, of which the busiest ran 39% | 1.8 | 93% | | 7% | under 0.05 | final batches |
| 4 sync threads | 0.3 | | | | 0.2 | the disk, which took 215 MB a second |
| index and event log | 0.6 | | | | under 0.05 | a full table |
| all of West | 2.3 | | | | 0.2 | |
| the test bed: 6 senders, 2 relay lanes | 3.1, 2.0 | | 43% of the senders' | | under 0.05 | the next beat |

13 cores were idle.

## Why the last were last

Each of the slowest 1% is counted where it lost most against the median.

| where | share | of which in a burst of the load | why |
| --- | ---: | ---: | --- |
| a sequencer, or the link before it | 39% | 15% | More work: an ack passes one five times, and each time waits out a burst's long turn. |
| the disk | 36% | 3% | Waiting for others: a write stalls for 3 to 12 ms, in both sites at once. They share one device with West and all background writes. |
| a matcher | 17% | 8% | More work, on the hot instrument's shard. |
| a gateway, or the generator | 9% | 2% | |

## Pushed further

One run each, of 4 to 12 s, on a venue that had had other loads. They are from before a heap got more room for its garbage, but for `retail`.

| load | p50 / p99 | rejected | what gives first |
| --- | --- | ---: | --- |
| 1 million/s | 3.2 / 6.9 | 0 | The disk's stalls, and bursts. |
| 1.5 million/s, in a slow minute | 9.8 / 216 | 2% | Each gateway's first core, at 95%. Its few sessions can't move to the idle ones. 25 cores are busy. |
| 2 million/s | 270 / over 2,000 | 32% | The same, the generator's six threads, and the hot sequencer. |
| `cancel-storm`; `resubmit-storm` | 2.7 / 5.4; 2.7 / 12.5 | 0 | Bursts. |
| `fill`; `retail`; `market-makers`; `institutions` | 2.6 to 3.0 / 5.0, 5.4, 6.7 and 7.9 | 0 | |
| `one-instrument` | 2.7 / 8.6 | 0 | Bursts, at its one sequencer and matcher. |
| `stops-and-icebergs` | 2.7 / 14.9 | 0 | Its first 50 ms. |
| `sweeps` | 2.8 / **161** | 0 | One order's 100,000 fills take 78 ms in the matcher, 37 in the gateway and 16 in the client. |
| `mass-quotes` | 5.5 / **575** | 3.9% | Matchers take 5.5 cores. The last third of the cores is full of compilers, indexers and West, and gateways that serve many sessions wait there. |

## The finished build

The tables above are from before the changes to the disk's queue, the sentry and a crowd's cores. With them, `demo --full` had a p99 of 57 ms before its kill, and Aeron Cluster 42 just afterwards. The steal was not recorded.
A minute later our first load had 162 with 3.4 cores withheld, 1 million/s had 27 with 0.1, and Aeron had 2.9 and 3.3. So this host's noise hides whether those changes cost anything, and 27 against 6.9 is unexplained.

### A site's return

North was killed at 2 s of a spike of 24, and started at 6 s. Three alternating runs on a slower host rejected 465,000, 1,033,000 and 134,000 actions with e344f5f2, and 719,000, 420,000 and 449,000 with this build. The host withheld 2 to 11 cores, so that ranks nothing.
But in both, North's processes come to take 10 to 14 cores, and South's sequencers then wait for a core for as long as they run. North's threads also wait for 30 to 40 cores more, the higher figure with this build. On one machine, a site's start is itself an overload.

## What stands in the way

- **Of 1.25 times the floor:** that allows 3.1 ms, and our p90 is 3.5. The floor's p99 has no gateway's hops, no matching, and a disk to itself.
- **Of 2 million a second on one machine:** at 1.5 million an action costs 17 µs of CPU over the three sites, the relays and the generator, so 2 million needs 33 cores.
