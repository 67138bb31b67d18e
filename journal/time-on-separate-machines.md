# Where the time goes on separate machines

On one machine the sites share cores and a disk, and loopback costs almost nothing. So two questions needed separate machines:

1. **At the peak, with North lost in the middle, where does an ack's time go?** Into the network. The typical ack takes 1.3 times the bare path's time. The worst part was not the loss but [the return](#the-return), which is [now fixed](#skipping-what-a-gateway-missed).
2. **Does the venue grow with machines?** Yes, until one shard is full. 24 machines carried 3 million a second spread evenly, but [not with 35% on one instrument](#more-machines).

## Method

Build `e344f5f2`, on virtual machines of 8 cores (AMD Zen 5; 4 for West's load), with TLS. Every figure is from one run on a new venue, with a fresh seed.

- **The network is a software tunnel.** It runs on one thread of each machine, and a round trip takes 1.5 ms. We added none between North and South, and made West's 70 ms.
- **Hosts differ, and change by the second.** They withheld from 0 to 4.7 of a machine's 8 cores. That moved results more than any setting did.
- **The limit** is a small C program on the same machines. It passes 64 bytes from the client's machine through a gateway's and an engine's to the other site's engine, and back. Both engines sync 4 KB meanwhile.
  It sends 100 messages a second on a schedule, during the load, so it meets the same queues and stalls.
- Stages come from [the nodes' metrics](../docs/scenarios.md#each-stage). Threads, disks and packets were read from `/proc` each second.

## The main job

Nine machines: each site has one for its engine with four shards, one for two gateways, and one for its clients. The venue has default settings.
The load is `--profile spike --seconds 90 --hot-share 0.35 --threads 2 --beat-micros 1000`. North's engine and gateways were cut off in silence from 40 to 60 s.
`check` passed on one instrument in 400, which was 21,056 actions.

### Beside the limit

The limit for the whole job is its schedule, 90 s. South's and West's last acks came at 90.1 s, and North's at 94.3 s.

| seconds | clients | ack: p50, p99 ms | limit: p50, p99 | ratio | rejected |
| --- | --- | --- | --- | --- | ---: |
| idle, before the load | South | | 4.9, 10.9 | | |
| 0 to 40 | North | 11.6, 35 | 8.8, 28 | 1.3, 1.2 | 0 |
| | South | 16.9, 239 | 12.9, 127 | 1.3, 1.9 | 0 |
| 24 to 40, when hosts were calm | North | 8.5, 17.3 | 6.3, 13.6 | 1.3, 1.3 | 0 |
| 40 to 42, the takeover | both | 92, 815 and 561 | | | 3.4% |
| 42 to 60, without North | both | 87, 223 | 80, 115 | 1.1, 1.9 | 0 |
| 60 to 62, North's engine catches up | both | 114 and 141; 750 and 1,049 | | | 8.0% |
| 62 to 90 | North | 49, over 2,000 | 23, 114 (68 to 88 s) | 2.1, **over 17** | **24%** |

### One ack

North's clients from 24 to 40 s, for a shard that North leads. The percentiles of stages don't add up, and the means do. A row marked * is a difference of means.

| stage | mean ms | p50 | p99 | the bare step's p50 |
| --- | ---: | ---: | ---: | --- |
| the generator's beat, which is no part of the venue | 0.6 | 0.6 | | |
| client to gateway, and back* | 2.6 | | | 1.5 |
| queue on the way to the sequencer | 1.0 | 0.58 | 4.1 | |
| sequenced, to final | 3.4 | 3.0 | 8.7 | 2.3 for the round trip, and 0.67 for South's sync |
| — of which South's sync | 0.63 | 0.50 | 2.6 | 0.67 |
| final, to matched | 0.47 | 0.34 | 2.4 | |
| gateway to engine and back, less that queue* | 1.1 | | | 0.9 at best |
| **in the gateway's hands** | 6.0 | 5.5 | 14.5 | |
| **in all** | 9.2 | 8.5 | 17.3 | 6.3 |

So three round trips and their queues are about 80% of an ack, the sync is 7%, and matching with its two hand-offs is 5%.

### The machines' time

As percentages of a machine's cores, from 24 to 40 s. The rest is interrupts and the probes.

| machine | computing | sending: own system calls | sending: the tunnel | in disk calls | withheld by the host | idle | ready, but waiting for a core |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| North's engine | 14 | 6 | 10 | 4 | 2 | 53 | 5 |
| South's engine | 17 | 7 | 10 | 5 | 2 | 46 | 9 |
| West's engine | 9 | 2 | 5 | 2 | 0 | 79 | 0 |
| North's and South's gateways | 10, 11 | 4 | 8, 9 | 0 | 3, 2 | 68, 65 | 3 |

Idle threads wait for the next packet. **The busiest thread on every one of these machines was the tunnel,** at 67 to 82% in North and South, for 25,000 to 40,000 packets a second each way.
A primary's sequencer was 57% busy, a gateway's core 36 to 49%, and the hot matcher 22 to 30%. A near engine's disk had a write under way half the time: 7,500 a second, and 69 MB.

With the generator's usual beat of 100 µs, a gateways' machine got 75,000 packets a second. One such run, on worse hosts, rejected 3% before the cut and 19% without North.

### Phases

With nine nodes or four shards, 90% is the last one.

| phase | half | 90% and last | why the last were last |
| --- | ---: | ---: | --- |
| start, until a node is ready | 21.3 s | 23.9 s | More work. Engines were ready after 12.5 to 14.2 s, and gateways listen only after their warm-up. |
| spike, the clients' p99 up to 40 s | North: 35 ms | South: 239 ms | A slower machine. The host withheld 4.7 cores from South's load from 10 to 20 s. |
| takeover, until a shard's acks resume | 201 ms | 419 ms | Waiting for West. The last was the hot shard, and West twice heard nothing of it for 140 ms after the proposal. Its backlog probably had to cross an idle connection, in TCP's slow start. |
| takeover, as North's clients saw it | 0.43 s | 0.59 s | They must also notice the silence, and log on in South. |
| catch-up of North's replicas | 2 s | 4 s | More work: the two shards that had been hot had 2.0 and 3.3 million entries to copy, and the others 1.3. Read every 2 s. |
| catch-up of North's gateways | about 10 s | **over 30 s** | The hot shard's matcher; see below. |

### The return

North's clients went home 2 s after the cut ended, and a million of their rows were then abandoned. North's engine was current after 4 s, but its gateways were not.
Each of a gateway's threads has its own stream of each shard, and took that up where it had stopped. So the hot matcher decoded the missed 20 s once for each of them.
It was 73% busy, and after 28 s the streams were still 8 s behind. A gateway sheds orders while its stream is behind, and can't ack those that it has sent.

## More machines

24 machines: four engines in each of North and South and two in West, with 8 shards; nine for two gateways each; and five for the load. Both beats are 2,000 µs.
Latencies are North's and South's together, and the limit is from the worse of the two.

| million/s | hot | s | p50, p99 ms | limit | the load's lag, p99 | rejected | notes |
| ---: | ---: | ---: | --- | --- | ---: | ---: | --- |
| 1.5 | 35% | 20 | 26, 149 | 12, 28 | 46 | **0** | One load machine lost 2.8 cores. The other three saw a p99 of 53 to 91. |
| 1.5 | 35% | 45 | 29, 124 | 17, 50 | | 0.8% | North's clients, with a sampled feed. The hot matcher was 76% busy. |
| 1.5 | 35% | the next 45, without North | 135, 5,505 | 84, 136 | | 17% | The hot shard's host lost 2.7 cores. South's loads did not finish in time to report. |
| 3 | 2% | 14 | 39, 219 | 17, 156 | 80 | **0.014%** | No engine's thread passed 54%, and the tunnels were at up to 83%. |
| 3 | 35% | 14 | over 2,000 at p99 | 13, 33 | | 18% | A venue's second load. The hot shard took 726,000 a second of 1.3 million. |
| 3 | 35% | 24 | 60, over 2,000 | 12, 26 | 82 | 21% | The same, at 768,000. No takeover. |
| 3 | 10% | 12 | 74, 7,209 | 80, 502 | 1,239 | 12% | Four times the credit. One engine lost 4.6 cores. |
| 2.2 | 35% | 12 | 283, 7,123 | 12, 25 | 1,824 | 27% | The same venue. Cancels waited for up to 25 s. |

0.3.0 rejected 1.3% and 32% on 27 machines. In the 90 s run, half of the nodes were ready after 19 s, 90% after 23.8 and the last after 24.1. Its four takeovers took 276, 286, 354 and 585 ms.
`check` passed on the three records of that run that were finished.

**What gives first is the hot shard's primary.** At 768,000 a second, on a host that withheld 1.9 cores:

| thread | busy | where its time goes |
| --- | ---: | --- |
| sequencer | 79%, or 1.0 µs an action | 44% admitting, most of it in lookups of IDs, and 16% in sending. TLS is about 6%. |
| history's two threads | 61% | 31% is the kernel's clearing of new pages for the file cache, which is slow on these machines. |
| matcher | 55% | 68% matching, and 20% cutting excerpts for 18 gateways. |

The other shards had 240,000 each, and their engines were half idle. So more machines can't help: 1.3 million a second in bursts needs a sequencer of about 0.5 µs an action.

**A wrong guess:** that credit was the bound, as it had been for 0.3.0. With four times as much, the sequencer was 84 to 93% busy and sequenced only 220,000 to 290,000 a second. That run had no profile.

## Skipping what a gateway missed

| option | verdict |
| --- | --- |
| Have the replica decode a gap once for all links. | Their offsets differ, and the hot matcher would still do it beside its own work. |
| Move a stream ahead under its sessions, and serve them as late readers. | No client would be closed. But successions, trips and attempts in doubt all rely on a stream without a gap. |
| **Begin the shard anew at the primary's position,** as after an alarm. | Chosen, since that state is a new gateway's. It closes the core's sessions, so with any it waits for a gap of a million. |

A core that still reads a shorter gap calls the shard out of reach, so clients don't come home to it.

We first went by the gap alone, and `StreamFaultsTest` failed: a link that is reset under a gateway that lags must not cost its sessions. Now the primary must also have been away for 1.5 s.
Twelve of the simulator's seeds never missed enough to skip. With both limits lowered to 8 entries, 120 seeds skipped 836 times, 73 of them with sessions, and passed.

### What it gains

Nine new machines ran the main job on `135e1730`, and then the same build with both limits out of reach. That is one run each.

| | with the skip | without |
| --- | --- | --- |
| attempts that North's gateways shed from 62 to 90 s | 0 | 8.9 million |
| age of the events that reached them, from a shard that North leads | 8.6 ms | 11 s, to the end |
| North's busiest matcher thread | 32% | 72% |
| South's rows that were rejected from 60 to 62 s | 0 | 32,639 |
| North's load | ended at 90.0 s, with all acked | had not ended at 102 s, so it left no report |

We had put South's rejects down to North's replicas copying from it. They went with the skip, so they came of North's gateways, which follow South until their own replicas are current.

### The main job again

The run with the skip. All 36 million rows were acked by 90.1 s, and 0.09% were rejected at first. `check` passed on 20,799 actions. South's engine and gateways each lost 1.7 cores to their hosts before the cut.

| seconds | ack in North: p50, p99 ms | its limit | ack in South | its limit | rejected |
| --- | --- | --- | --- | --- | ---: |
| 0 to 40 | 10.8, 40 | 8.1, 26 | 17.4, 75 | 13.9, 56 | 0 |
| 40 to 42, the takeover | 99, 864 | | 88, 260 | | 3.4% |
| 42 to 60, without North | 88, 229 | 80, 101 | 84, 226 | 80, 101 | 0 |
| 60 to 66, the return | at most 88, 168 | | at most 87, 120 | | 0.14% |
| 66 to 90 | 12.0, 32 | 10.1, 30 | 11.6, 29 | 9.3, 27 | 0.01%, all in West |

Half of the nodes were ready after 23.0 s, and the last after 26.1. The takeovers took 263 and 285 ms. North's gateways had skipped 0.2 s after the cut ended. Two of its replicas were current within 2 s, and the two that had been hot within 4.
The return's rejects are the client library's own, in the second in which it went home.

## What stands in the way

- **At the peak, the network.** With all sites up, an ack takes 1.1 to 1.5 times the bare path's time, and the tunnel's thread is the busiest on every machine.
- **Without North, the tail** is 2.3 times the bare path's. We have not traced why. A segment that is resent to West would hold up all behind it for a round trip.
- **Beyond that, one shard's sequencer,** at 1.0 µs an action on these machines. The 24 machines have not run the later builds.

## On 0.5.0

The gateway, the sequencer's turns and the matchers' threads have changed since. Three questions need separate machines again, since one has too few cores for the first two, and sharing them is the subject of the third.

1. With default settings and 35% on one instrument, does the venue carry 1.5 million actions a second with no reject, and then 3 million, with North lost in the middle?
2. What gives first? We expect the hot shard's sequencer, and that much of its time is the network's cost for each packet.
3. When the sites share no cores, does North's return at the peak cause any reject, and what is the p99 through it? Its processes are killed, and started again 10 to 20 s later. [On one machine it rejects](site-return.md#still-missed), and we believe that the shared cores are the only cause.

The first two take the 24 machines [above](#more-machines), so that the figures compare. The third takes nine.
