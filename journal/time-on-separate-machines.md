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
- **Beyond that, one shard's sequencer,** at 1.0 µs an action on these machines. [0.5.0](#on-050) ran only on slower ones.

## On 0.5.0

The gateway, the sequencer's turns and the matchers' threads have changed since. Three questions need separate machines again, since one has too few cores for the first two, and sharing them is the subject of the third.

1. With default settings and 35% on one instrument, does the venue carry 1.5 million actions a second with no reject, and then 3 million, with North lost in the middle?
2. What gives first? We expect the hot shard's sequencer, and that much of its time is the network's cost for each packet.
3. When the sites share no cores, does North's return at the peak cause any reject, and what is the p99 through it? Its processes are killed, and started again 10 to 20 s later. [On one machine it rejects](site-return.md#sites-that-share-cores), and we believe that the shared cores are the only cause.

The first two take the 24 machines [above](#more-machines), so that the figures compare. The third takes nine.

### The answers

1. **No, on these hosts.** 1.5 million had 24% rejected with default settings, and 16% with a beat. 0.4.0 had 17% with a beat, so the runs don't show that the code has become slower or quicker than `e344f5f2`.
2. **The tunnel gives first, and then any hot shard whose host withholds cores.** Our guess about the sequencer was wrong: system calls are a fifth of its time.
3. **The return still rejects,** 0.4 to 3.9% from North's start on. But these machines also rejected with North away, so the runs neither prove nor rule out a cause in the venue.

The method is [as above](#method), with a bare path written in Python. These machines were AMD Zen 4, where the earlier ones were Zen 5. In each run on the 24, some host withheld 3.6 to 5.2 of a machine's 8 cores.
Builds were `0f307096`, and `49cea931` where marked *. Each row is one run on a new venue. `check` passed on one instrument in 400 in every run of the two tables, which was 16,000 to 53,000 actions.

### 24 machines

North was cut off in silence. Latencies are North's and South's together, and the limit is the worse site's. The generator's beat was 1,000 µs in the first run, and otherwise 2,000.

| million/s | `beat_micros` | seconds | p50, p99 ms | limit | rejected | notes |
| ---: | ---: | --- | --- | --- | ---: | --- |
| 1.5 | 0 | 0 to 23 | 983, 18,219 | 107, 1,218 | 30% | The generators fell up to 13 s behind, and sent 97% of the rows. |
| | | 23 to 48, without North | 3,457, 13,763 | 198, 821 | 18% | |
| 1.5 * | 2,000 | 0 to 16 | 113, 8,258 | 22, 97 | 23% | The hot shard's host withheld 3.8 cores, and it took 353,000 a second. |
| | | 16 to 20, the takeover | 297, 4,948 | 100, 149 | 22% | Acks resumed after 247 to 514 ms. The heat moved to a host that withheld 0.6. |
| | | 20 to 26 | 145, 2,007 | 101, 158 | 4.9% | |
| | | 26 to 32 | 143, 717 | 117, 191 | **1.6%** | The hot shard took 639,000 a second. The generators' lag was up to 126 ms at p99. |
| 1.5, on 0.4.0 | 2,000 | 0 to 14 | 100, 3,981 | 53, 137 | 17% | The first run's machines. |
| 3 | 2,000 | 0 to 12 | over 2,000 | 69, 227 | 26% | The same. The generators fell 10 s behind and sent 78%, so this says little of the venue. North was not cut off. |

**The network.** With no beat, the bare path itself took 65 to 107 ms, where it had taken 12 with a beat on the earlier hosts. A gateway's credit is 2,048 orders for each shard, so a slow trip to the primary caps its rate though no thread is full.
An idle engine's machine gets 10,000 segments a second, which we put down to the resting links of 18 gateways' threads. That is a quarter of what it gets at 1.5 million with a beat.

**The hot shard.** At 600,000 a second on a calm host, with a beat, its sequencer was 84% busy, or 1.4 µs an action, and its matcher 79%.

| share of the sequencer | what |
| ---: | --- |
| 35% | Admitting, with the lookups of IDs. |
| 23% | Writing to sockets, with TLS and the kernel. |
| 10% | Reading attempts. |
| 20% | All system calls, which overlap the above. |

It already had its thread to itself. With no system calls at all it would carry about 900,000 a second here, and 3 million needs 1.3 million. So we built neither larger messages nor another plan of threads.

### What keeps an overload going

Three costs grow with the backlog of cancels, which can't be shed. In the worst run, cancels waited for 55 s.

| cost | share of its thread | now |
| --- | --- | --- |
| Every 10 ms, the Java library walked all calls whose callers had been told "unknown", and whose gateway had not yet answered. | 13 to 29% on four generators | It visits each once (`49cea931`). That was 4 to 8% in a later run, on other hosts. |
| The hot matcher wakes one of 64 reader threads for nearly every lookup that goes to the index's files. | 22 to 33% | Open. Fewer threads would starve [a real disk](id-index.md), and the matcher can't tell that these reads come from the file cache. |
| Every 100 ms, a gateway looks at all waiting attempts for deadlines that are out of order. | 7 to 18% | Open. Waits in the sockets put most of them out of order. |

By itself, with 60,000 such calls on a simulated network, the library took 90 to 330 ms of CPU a second before the change, and 0.2 to 1.1 after, in six rounds each. We can't show a gain in rejects, since the hosts differ by more.
A list of attempts in the order of sending would have been simpler, but every plain order would have paid for it.

The second is the worst. Once the heat had left one shard, it still sequenced only 42,000 a second of its backlog, on a host that withheld 2.6 cores. Its matcher spent 15% of its time on matching.

### North's return

These ran on `49cea931` and [the main job's](#the-main-job) nine machines, for which we took calm ones of the 24. South's engine still lost 2.0 to 2.5 cores. North's processes were killed at 12 s of 76, and its engine began to copy about 5 s after it was started again.
Cells give the share rejected, and then the p50 and p99 in ms.

| `beat_micros` | started again at | before the kill | without North, from 14 s | from the copy to the end | the limit's p99 then, in North and South |
| ---: | ---: | --- | --- | --- | --- |
| 0 | 24 s | 0.6%; 28, 151 | 0.1%; 111, 222 | **2.8%**; 76, 1,188 | 394, 99 |
| 2,000 | 24 s | 0; 46, 130 | 7.0%; 128, over 2,000 | **0.4%**, see below | |
| 2,000 | 30 s | 0; 29, 72 | 1.0%; 120, 406 | **3.9%**; 109, 1,425 | 71, 801 |

Acks resumed 209 to 433 ms after the kill. In the first two runs the shards went home 30 s after North was started. In the third, North took three over at 62 s, when it had not heard South, and their acks stopped for up to 739 ms.

In the second run, 81,000 rows were rejected in the first 4 s of the copy, when the bare path's p99 rose from 61 to 219 ms. In the 44 s after that, 1,847 were, with a p99 of 132 ms, though the clients and the shards went home.
In the third, the bare path from South's engine to North's took 95 to 150 ms at p50 from the copy on. So we believe that the copy fills the tunnel, and delays acks that share it. Pacing the copy was not tried.

### Runs that we spoilt

Seven more runs began to connect before every gateway listened, since gateways took over 35 s to start on the slowest hosts. Sessions then crowded on the first ones, and stayed there. One more had two start times, and one we stopped.

| load | rejected |
| --- | --- |
| 1.5 million on 24 machines, with a beat | 17%, 21%, 31% |
| 1 million, the same | 7.8% |
| the return on nine, with no beat | 22%, 5.2%, 10% |

The profiles above come from these runs and the first. `check` passed in six of the seven. In the run with 31%, one generator was 20 s behind, with over a million rows waiting. After its schedule had ended, 40 of its callers waited over 2 s, the first for 2,078 ms. We believe that its thread stalled, and did not trace it.
