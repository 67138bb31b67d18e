# Figures of earlier builds

[Release 0.5.0's](#release-050) are at the end. The others were measured on 0.1.0 or on the way to it, before the present [order path](order-path.md). [The manual](../docs/performance.md) has today's.

## Separate machines

Virtual machines (AMD EPYC, JDK 17, 4 GB a core), with TLS on every link. In the venue of twelve, each site had an engine, two gateways and one
[client machine](../docs/load.md#several-machines).

Their network is a tunnel in software, with packets of up to 60,000 bytes. It took 1 to 2 cores of each machine, and it is much of
every latency below. An ack takes one round trip between sites and two within a site.

The hosts varied. On the *slow* ones, some machines lost up to a core to other tenants.

| round trip in the spike, ms | quiet hosts: p50, p99 | slow hosts: p50, p99 |
| --- | --- | --- |
| client to gateway | 1.0, 3.3 | 1.7, 5.0 |
| gateway to engine | 1.8, 3.5 | 2.7, 6.0 |
| North to South | 2.5, 6.0 | 5.2, 12.9 |
| North to West | 70, 72 | not measured |

To spare packets, the venue had two firms and `beat_micros = 300`, and the load had `--beat-micros 250 --threads 2`. Latencies are of
North's and South's clients, from the scheduled time to the final ack. Runs marked † were made before the commit log and 0.1.0's rules for shedding.

### Ack latency

One run each. `check` passed on one instrument in 10.

| load | hosts | p50 ms | p99 ms | p99.9 ms | rejected |
| --- | --- | ---: | ---: | ---: | ---: |
| `--profile spike`: 400,000/s for 90 s † | quiet | 7.3 | 20 | 83 | 0 |
| `--profile surge` † | quiet | 9.4 | 128 | 341 | 0.23% |
| `--profile spike` | slow | 16.4 | 95 | 293 | 0.56% |

A `surge` on a third set of hosts had 0.45% rejected, and its median 100 ms mostly had a p99 of 130 to 190 ms.

The hosts don't explain all of that. On one set, two builds took turns at 22 s of the spike, with one seed and no `check`:

| build | p50 ms | p99 ms | rejected |
| --- | --- | --- | --- |
| † | 9.5, 10.0 | 38, 51 | 0, 0 |
| the one in these tables | 8.9, 10.0 | 55, 470 | 0.36%, 1.4% |

That build let only 32 KB wait for the matcher even when it was not shedding. Without that, slow single machines reject
up to 0.025%. Separate machines have not been measured again.

### Faults

A power cut drops the writes that were not synced. The gap is the longest time that a shard acked nothing to one client machine.
`check` passed in every run, on one instrument in 3 unless the table says otherwise. No answer came later than its limit of 2.5 s.

| fault | load | ack gap | notes |
| --- | --- | --- | --- |
| North cut off for 5 s | 400,000/s | 0.72 s; 0.66 s † | The shards took over in 0.20 to 0.28 s, here and in the next two. |
| power cut of South's engine | the same runs | 0.21 s; 0.27 s † | |
| power cut of North | the same runs | 0.40 s; 0.37 s † | |
| South 10 s behind on all shards, then North cut off | 400,000/s | 1.69, 1.77 and 1.82 s | About 4 million entries had to come from West. |
| North destroyed and replaced at new addresses, with 0.1% of packets lost | 200,000/s | 0.39 s; 0.38 s † | The empty engine had copied over 40 million actions after 19 s; 30 s †. |
| power cut of North and South, with West 1 s behind | 200,000/s | 8.9 s; 8.2 s † | All but the hot instruments were checked. |
| power cut of all three, with West 1 s behind | the same runs | 11.3 s; 10.6 s † | The same. |
| overload: 2 million/s for 9 s, no retries | | | One instrument in 10 was checked. |

After the two large power cuts, the nodes were started again within 4 s. The rest of the gap is their start and warm-up.

- **The lagging standby has little to spare.** The path from West carried 115 MB/s at most, so a larger backlog would take over 2 s.
- **On slow hosts, faults at the peak left the hot shard overloaded.** In the run of three faults, 9% of rows were rejected at first, and retries took up to 34 s.
  On quiet hosts † it was 0.2% and 1.2 s.
- **In the overload,** 8.4 of 14.4 million rows were acked, with a p99 of 635 ms. 36,796 attempts ended in doubt, and the report stream settled all but 5,991.
- With 0.1% loss and all sites up, the median 100 ms had a p99 of 13 to 21 ms. Without North it was 150 ms † and up to 320 ms.

### Larger venues

Machines of the same kind, with 8 cores each, TLS and one firm. Each line is one run of 90 s, with 2% of new orders on the hottest instrument.
`check` passed on one instrument in 100.

```sh
halyard load --profile spike --rate RATE --hot-share 0.02 --sample 100 --no-whole-feed --beat-micros 1000 --threads 4 ...
```

| actions/s | machines: engines, gateways, clients | shards | gateways in North | `beat_micros` | for each engine or gateway machine | p50 ms | p99 ms | rejected | North to South, ms |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1,300,000 | 6, 5, 5 | 8 | 6 | 1,000 | 118,000/s | 15 | 99 | 0.83% | 3.5 |
| 2,000,000 | 12, 13, 5 | 16 | 10 | 1,500 | 80,000/s | 21 | 52 | 0.25% | 5.7 |
| 3,000,000 | 24, 25, 10 | 32 | 10 | 2,000 | 61,000/s | 27 | 53 | 0.12% | 7.2 |

The smallest had a load beat of 500. The last column is the median round trip under that load. Rejected rows were retried, and all were acked.

With 20 gateways in each of North and South, the largest held 4 million a second for 14 s on quiet hosts: none rejected, a p50 of 33 ms and a p99 of 67.
That run was not checked. It did not hold 5 million there, nor 4 million for 90 s on slow hosts.

With North cut off from that venue at 3 million a second, its 16 shards took over side by side, in 206 to 432 ms by their logs. The longest gap
that a client machine saw was 0.48 to 0.52 s on each of the 32 shards, and `check` passed. Over the run's 16 s, 2.3% of rows were rejected at first,
some of them before the cut.

The target of 10 million actions a second, with a million on one instrument and a p99 under 10 ms, is **not met**. Nor is 80% of the small venue's
throughput for each machine: the largest has 52%. Packets bound it, and at about 220,000 actions a second the busiest shard's one thread.

### What the peak used

On 0.1.0, each site's disk took 2.9 GB for 36 million actions, journal files included.

| machine | in each site | cores | in use | sent |
| --- | ---: | ---: | --- | ---: |
| engine, with four replicas | 1 | 8 | 0.2 to 0.4 of a core for a backup, 0.4 to 0.5 for a primary, and 0.6 to 0.7 for the hot one | 40 to 60 MB/s |
| gateway | 2 | 4 | 0.4 to 0.8 of its one thread | 12 to 20 MB/s, and 40 more for a whole-venue feed |

## HTTP and WebSocket

```sh
./halyard load --via websocket --profile normal --rate 40000 --seconds 20 --no-warm-up --report report.json
```

The figures are for North's clients, from a 32-vCPU AMD EPYC virtual machine that ran four shards in three sites and the load,
without TLS. There were 48 sessions; over HTTP each had a pool of 32 connections, taken in turn in the first run and
last-used first in the second. For one gateway, the load's copy of the venue file had only one `http` address.
Every action was acked, with no reject. The *warm* figures are of the report's 100 ms slices after
the first 10 s (5 s of 15 for binary). Each cell has both runs, in ms.

| load | interface | warm p50, median slice | warm p99, median slice | warm p99, worst slice | p99 of the whole run |
| --- | --- | --- | --- | --- | --- |
| 40,000/s over six gateways | binary | 2.8 / 2.8 | 3.1 / 3.1 | 3.7 / 4.5 | 3.7 / 3.4 |
| | WebSocket | 2.9 / 2.9 | 3.7 / 3.8 | 9.3 / 12 | 25 / 7.1 |
| | HTTP | 3.1 / 3.0 | 5.1 / 4.3 | 14 / 11 | 18 / 90 |
| 100,000/s at one gateway | WebSocket | 4.7 / 4.5 | 9.3 / 8.8 | 17 / 25 | 78 / 111 |
| 30,000/s at one gateway | HTTP | 3.9 / 3.4 | 8.6 / 6.9 | 33 / 36 | 45 / 83 |

### Through the loss of a site

North was lost in the middle of a 25 s load with `--record`, on the same machine while it was busy with other work. Every action
was acked, and `halyard check --whole-history` verified each and found no violation. The WebSocket runs carried the reports
and feeds too; the HTTP runs had binary feeds.

| interface | fault | actions | longest ack gap | slowest action |
| --- | --- | --- | --- | --- |
| WebSocket | `kill north` | 1,000,000 | 159 ms | 350 ms |
| HTTP | `kill north` | 1,000,000 | 195 ms | 391 ms |
| WebSocket with TLS | `isolate north` | 500,000 | 207 ms | 1.0 s |
| HTTP with TLS | `isolate north` | 250,000 | 199 ms | 1.1 s |

## FIX

One 32-vCPU virtual machine runs all three sites, with 4 shards and 48 sessions. Latency is open loop, from a row's scheduled time to its
final ack, in milliseconds. Each FIX row follows an untimed run of about 5 s, because a gateway's warm-up doesn't cover FIX: in that first run
at 40,000/s, p99 was 9 to 21 ms. The generator's own FIX code starts cold in every run.

```sh
./halyard load --via fix --profile normal --seconds 40
./halyard load --via fix --profile normal --rate 100000 --seconds 12   # after `halyard fault kill` of all gateways but one
```

| load | runs | p50 | p99, North | p99, South |
| --- | --- | --- | --- | --- |
| 40,000/s over six gateways, FIX | 2 of 40 s | 2.9 | 3.8, 4.0 | 5.6, 6.3 |
| the same, binary, between those two | 1 of 20 s | 2.9 | 3.5 | 3.5 |
| 100,000/s through one gateway, FIX, with no reject | 2 of 12 s | 6.6, 17 | 114, 121 | 113, 122 |
| the same, binary | 1 of 8 s | 3.2 | 4.5 | 4.5 |

A gateway's FIX thread is full at 135,000 to 150,000 actions a second, so the profile's bursts queue at 100,000.

With `--rate 100000 --seconds 20 --record R` over all gateways and `halyard fault kill north` in mid-run, all 2 million rows were acked, acks
stopped for 198 ms, and `halyard check R` found no violation. North's rows had a p99 of 699 ms, and South's 114 ms.

QuickFIX/J 2.3.1 with the published settings, sending 200 orders a second, had no report for 2.4 s when its site was killed, with and without TLS, and for
5.6 s when the site was isolated (one run each, on a busy machine). Each of the 4,000 orders filled once, and a drop copy had the same 8,000 reports.

## TLS

One 32-vCPU machine ran a 4-shard local cluster and `halyard load --profile normal --rate N --seconds 14`, twice each way.
`-Dhalyard.tls=always`, in `HALYARD_JAVA_OPTS` and `HALYARD_NODE_JAVA_OPTS`, encrypted every link on loopback. Latencies span both
runs and both North's and South's clients. Cores are for all three engines, and all six gateways.

| actions/s | TLS | ack p50, ms | ack p99, ms | engines' cores | gateways' cores |
| ---: | --- | --- | --- | --- | --- |
| 40,000 | off | 2.76 to 2.77 | 3.14 to 3.15 | 4.9 | 1.8 to 1.9 |
| 40,000 | on | 2.76 to 2.82 | 3.22 to 3.25 | 5.3 to 5.4 | 2.2 |
| 200,000 | off | 2.85 to 2.89 | 3.48 to 3.53 | 6.4 | 3.6 |
| 200,000 | on | 2.93 to 2.99 | 3.96 to 4.10 | 6.7 to 6.9 | 4.0 to 4.1 |

With BoringSSL, encryption makes no garbage. With the JDK's TLS it makes some for each record.

At 40,000 actions a second, with TLS on:

| event | result |
| --- | --- |
| North is killed (two runs each way) | Acks stop for 193 and 195 ms; without TLS, for 145 and 195 ms. |
| 870 handshakes a second without credentials, on a primary's port (one run) | North's p99 is 4.1 ms, and nothing is rejected. |
| 2,400 handshakes a second on a gateway's port (one run) | North's p99 is 5.3 ms, and nothing is rejected. |

## Monitoring

Measured on a 32-vCPU machine with four shards, by `halyard load --profile normal --seconds 12` (40,000 actions a second), from
the scheduled send time. The ranges cover North and South. Chromium ran on the same machine.

| who looks | runs | p50 ms | p99 ms | max ms | monitor's thread, % of a core |
| --- | ---: | --- | --- | --- | --- |
| nobody | 3 | 2.74 to 2.78 | 3.10 to 3.21 | 3.9 to 9.7 | under 0.01 |
| a console, and a scrape of every node each 5 s | 2 | 2.77 to 2.80 | 3.21 to 3.23 | 6.9 to 8.9 | 0.6 in an engine, 0.3 to 1.7 in a gateway |
| the same, starting in mid-run on nodes never asked before | 1 | 2.78 to 2.79 | 5.7 to 5.8 | 35 to 38 | up to 2.1 |

## Mass cancels

On one 32-vCPU machine with nothing else running, `halyard up --shards 1`, and Java clients in North. One firm rests a million orders on
2,400 instruments and cancels them all, three times. Times are from the call to the answer.

| measure | result |
| --- | --- |
| mass cancel of 10 orders on one instrument, beside the million (100 in turn, each round) | p50 5.0 to 5.5 ms, worst 8.6 ms |
| the same on all instruments | p50 16 to 18 ms, worst 20 ms; on an empty shard 5.7 and 6.8 ms |
| mass cancel of the million, each reported to its owner | 5.0 s, with no takeover |
| another firm's acks meanwhile (2,000 a second, open loop) | p99 2.9 to 3.0 ms, worst 7.7 ms; just before, 2.7 to 2.8 and 7.9 ms |

## The books

[`BookBenchmark`](../docs/scenarios.md#the-books-and-the-history-alone) times the books alone: no ID lookup, journal or network. `one` and `many` play 45% new, 40% cancel, 10% move and 5%
`ioc`, the flow on which exchange-core 0.5.3's book was timed.

`sparse` and `many-sparse` are the same with prices 1,009 ticks apart. Each plays its flow one action at a time, and in groups of 32
with the prefetch that an engine uses.

These figures are from a 32-vCPU EPYC (Zen 5) virtual machine with JDK 17, with the two books running side by side. Halyard had an engine's collector,
compiler flags and huge pages. The machine's speed varied by half from run to run, for both alike.

| part | measures | Halyard | exchange-core |
| --- | --- | --- | --- |
| `one` | actions/s, 1 instrument, 10,000 resting; three runs | 13.8 to 16.2 million; 10 to 11 in groups | 8.0 to 10.1 million |
| `many` | actions/s, 2,400 instruments, 242,000 resting; two runs | 1.8 to 2.0 million; 3.5 to 3.8 in groups | 0.8 to 1.0 million |
| `deep` | bytes an order with 10 million resting, a quarter in one book | 107, with the 16 MB reserve | |
| `deep` | restoring 2.5 million orders | 1.1 s | |
| `deep` | one order filling 100,000 at one price | 33 ms | |
| `levels` | one order filling a million neighbouring levels | 110 to 180 ms | |
| `levels` | a failing `fok` against a million levels | under 0.2 ms | |

## The history

These figures of `HistoryBenchmark` are from a 32-vCPU Xeon virtual machine with JDK 17, **very busy** (load average
37 to 57), with the files in the page cache. A quarter of the accounts use UUIDs.

| | 36 million, `catch-up` | 120 million, `live` |
| --- | --- | --- |
| `prefetch` and `lookUp` of a new ID | | 545 to 591 ns, from first quarter to last |
| `append`, for each action | 222 to 279 ns | 180 to 219 ns |
| new IDs that went to disk | | 0.005 to 0.011% |
| garbage on the loop's thread, for each action | 0.06 bytes | 0.02 bytes |
| bytes an action: log, index, written in all | 31, 14, 57 | 32, 14, 69 |
| memory outside the heap | 303 MB | 547 MB |
| restart: first answer, filter loaded | 0.6 s, 2.5 s | not timed, 8.4 s |
| rebuilding the index | 16 s | 57 s |
| old IDs found each second | 38,000 | 24,000 |

With a cap of 16 MB, memory outside the heap stayed at 10 MB. At 16 million actions the filter had 1 bit an ID, a tenth
of what it needs: 64% of new IDs went to disk, and the replica took 60,000 actions a second.

Scaled to 3.5 billion actions, loading the filter takes 4 minutes, and rebuilding the index 28.

## `halyard journal`

One run each of the whole command, on a 32-vCPU EPYC virtual machine with JDK 17 and the history in the page cache. The clusters had
2 shards and were stopped. The large one is `halyard load --profile spike --rate 300000 --seconds 120`, with 2.2 million trades.

| command | 10,000 actions | 36 million | grows with |
| --- | --- | --- | --- |
| `verify`, one site | 0.7 s | 2.7 s | the largest shard's history; replicas are read side by side |
| `verify`, three sites | 0.7 s | 4.8 s | |
| `compare` | 0.6 s | 2.7 s | the same |
| `book`, from the last checkpoint on | 0.5 s | 0.8 s | the shard's open orders |
| `book`, earlier (sequence 5 million of 6.4) | 0.5 s | 2.1 s | the shard's history up to that sequence number |
| `trace` | 0.5 s | 0.8 s | how long the order was open |
| `trades` | 0.6 s | 5.7 s | the history after the marks |
| `trades --instrument` | 0.6 s | 1.6 s | that shard's history after its mark |
| `backup` | 0.7 s | 5.6 s | the history |

No run took over 300 MB of memory. Memory grows with the open orders, which a checkpoint holds, and not with the history.

While that load ran, `verify`, `backup`, `trades` and `compare` each ran once on the same machine and disk. No action was
rejected, and the run's p99 in North and South was 5.3 to 5.5 ms.

## The load generator

Measured for 5 s with 6 sending threads and 48 sessions, against stand-in gateways in another process that ack at once, with no
record. The machine had 32 virtual cores and was busy (load average 35 to 40), which shows in the tail. One run each.

| rate | cores used | send lag p50 | send lag p99 | garbage on the sending threads |
| --- | --- | --- | --- | --- |
| 400,000/s | 4.8 | 0.03 ms | 1.8 ms | 0.07 bytes a row |
| 2,000,000/s | 7.0 | 0.08 ms | 5.1 ms | 0.03 bytes a row |

The one thread that reads the flow took 435 ns a row at the higher rate, so it is the first limit.

## The check

These figures are from a 32-vCPU virtual machine that was busy with other work (load average 20 to 40). The large record
came from a scripted venue that played the `spike` profile to 24 sessions and two whole feeds. Its checks were suspended for
about a minute each, which the times leave out. These figures leave out the two notes that each submission adds.

| what | cost |
| --- | --- |
| a record of 36 million actions | 2.4 GB, or 67 bytes an action |
| recording, on the clients' threads | 0.55 µs a frame, at about four frames an action |
| `halyard check` on that record | 56 s and 2.6 GB of memory, in one run |
| the same with `-Xmx768m` | 123 s and 1.2 GB |
| `halyard check` on 4 million actions of a real spike | 5 s and 2.1 GB |
| recording and checking in memory, once warm | 0.05 ms when empty, and 0.8 ms for 200 scripted steps |

## The audit

On one 32-vCPU machine, `audit/run --background 400000 --seconds 100 --seed 299361` passes. It had six faults: South cut off, South's engine and North
frozen, a gateway and an engine killed, and an old disk. The audit made 94,203 actions, beside 40 million of background load, of which 9.5% were
rejected at first. The longest wait for an answer was 1.90 s, and the longest ack gap 0.27 s.

## A long history, before crews

`scenario long-memory --rate 800000`: one run of 200 million actions, with a quarter of the accounts on UUIDs.

| measure | result |
| --- | --- |
| acks a second, early and late | 800,642 and 796,756, with none rejected |
| p99, early and late | 21.0 and 19.8 ms |
| resident memory of an engine with four replicas | 5.6 GB, rising to 6.1 |
| the first 1,000 IDs, resubmitted at the end, after a takeover and after a rebuild | each got its first outcome |

With 10.2 million resting orders, `rebuild --seconds 15` had a p99 of 12.5 ms before the rebuild and 120 ms during it. [A plot](../docs/plots/site-loss.svg) shows a site's loss on that build.

Resident memory counts the heap three times, since ZGC maps it so. A site's disk took 65 bytes an action, or 230 GB for a day of 3.5 billion.

## Scenarios on 0.1.0

These predate the present order path, as do the figures of TLS, FIX and HTTP.

| measure | result |
| --- | --- |
| `lagging-standby`, 21 kills ([plot](../docs/plots/lagging-standby.svg)) | Acks resumed after 662 to 961 ms. One of the three runs failed, on a starved host, with 4 million rows unanswered. |
| `partitioned-primary --runs 2` ([plot](../docs/plots/partitioned-primary.svg)) | Ack gaps of 149 to 207 ms, and no stream with a gap. |
| `steady --capacity 800000` ([plot](../docs/plots/steady.svg)), 30 minutes | **Three of its 240 pauses caused a takeover**, all in an overload. |
| 4,800 sessions at 400,000/s (`load --sessions 200`) | A p99 of 35 to 41 ms. With 1,000 feeds too it was 55 to 93 ms, and on a busy host the run collapsed. |
| replay at a restart, 10 million entries | 2.0 and 2.65 million a second on a shard. |
| rebuilding an engine from an empty disk | 13 s with 10 million resting orders, and 49 s after 200 million actions. |

## Before the feed thread

On Zen 4, at `5145b22`.

### Ack latency

`./halyard bench --only profiles --seconds 9`, at 400,000/s, with two whole-venue feeds and `check` passing on a sample. Nothing was rejected. The
floor had a p50 of 2.5 ms and a p99 of 2.65. The targets are 1.25 times that p99, or twice in storms and sweeps, a p50 within 0.3 ms, and 7 cores.

| profile | runs | p50 ms | p99 ms | p99 over the floor's, worst run | cores of engines and gateways |
| --- | --- | --- | --- | --- | --- |
| `spike` | 3 | **2.86** | 4.5 | **1.7** | **11.9** |
| `cancel-storm` | 3 | 2.93 | 7.1 | **2.9** | **12.8** |
| `resubmit-storm` | 3 | 2.80 | 6.4 | **2.5** | **12.2** |
| `sweeps` | 1 | 2.86 | 7.2 | **2.7** | **12.0** |
| `one-instrument` | 1 | 2.67 | 3.8 | **1.4** | **8.3** |
| `market-makers` | 1 | **2.99** | 5.8 | **2.2** | **12.3** |
| `retail` | 1 | **2.98** | 5.6 | **2.1** | **12.8** |
| `institutions` | 1 | **3.01** | 5.3 | **2.0** | **12.6** |

Over one whole spike of 90 s, North had a p50 of 3.0 ms and a p99 of 6.0, South 2.95 and 5.0, and West a p99 of 78. Nothing was rejected.

### Capacity

One run of `halyard load` each; those of 1 and 1.5 million/s without feeds came just before the present credit and shedding. The target is 2 million/s for 90 s with a p99 under 10 ms. No rate above the peak has been shown to meet that with the feeds on.

| load | rate | p99 ms, the worse site | rejected |
| --- | --- | --- | --- |
| the spike for 90 s, with two whole-venue feeds | 850,000/s | **30** | 0.33% |
| the same for 12 s, twice | 1 million/s | **28 and 16** | 0.2% and 0 |
| the spike for 8 and 26 s, with no feeds | 1 million/s | 7.6 and **12** | 0 |
| the same for 22 s | 1.5 million/s | **62** | 0.45% |
| an even pace for 8 s, with no feeds | 1.6 million/s | **68** | 0.12% |
| Aeron Cluster at an even pace, with synced disks and no matching, a minute later | 1.6 million/s | 3.9 | |
| | 2 million/s | 46 | |

A gateway's thread is the first limit. It carries about 450,000 of its own actions a second, at **2.2 µs** each, and a whole-venue feed takes about a quarter of it at 1 million/s.
A primary's sequencer takes about **0.65 µs** an action, and a matcher **0.9** with its wake-ups. A site writes about 145 bytes an action.

A restart replays **2.2 million** actions a second on a shard (`bench --only replay --seconds 8`, one run).

## Release 0.5.0

One virtual machine of 32 vCPUs runs all three sites, the links and the load, on one disk, with JDK 17 and the settings of `halyard up`. Latency runs from a row's
scheduled send time to its final ack, retries included, for the worse of North's and South's clients. Every run has a fresh seed. Figures in bold miss their targets.

Hosts are shared and differ: the *quicker* one is an Intel Emerald Rapids, and the *slower* ones are AMD EPYCs. When a host withholds cores, the tails are several times as long.
[Separate machines](../docs/sizing.md#separate-machines) and [one gateway](../docs/sizing.md#one-gateway) have their own figures.
The replay, `handover` and the overloads are from release 0.2.0, and a long history was measured only on [earlier builds](#a-long-history-before-crews).

### Ack latency at 0.5.0

`halyard load --profile spike` as a new venue's first load, at 400,000/s with no feeds. Nothing was rejected, unless a row says so. The targets are a p50 of 3.5 ms, and twice the p99 of `halyard floor --bursty`.
On the slower host, 0.5.0 (73fa7c38) and 0.4.0 ran alternately, each with its own generator, and `check` passed every time on one instrument in 100. A cell lists every run, in order.
0.5.0 has the lower p50, but the two ranges of p99 overlap.

| host | build | seconds | p50 ms | p99 ms | the generator's lag, p99 | cores withheld |
| --- | --- | ---: | --- | --- | --- | --- |
| slower | 0.5.0 | 90 | **3.8, 4.0, 3.8** | **9.5, 33, 17** | 0.7, 2.3, 1.2 | 0.2, 1.4, 0.4 |
| | 0.4.0 | 90 | 5.4, 4.2, 4.1 | 22, 19, 13 | 2.0, 1.6, 1.4 | 2.0, 0.6, 0.4 |
| | the floor, before each of those six | 4 | 2.8 to 2.9 | 4.3 to 5.7 | | 0.0 to 0.1 |
| | Aeron Cluster | 10 | 3.0, 3.0, 3.1 | 3.7, 4.5, 3.8 | | 0.0 |
| quicker | a traced build from shortly before 0.5.0 | 90 | 2.8 | **5.5** | 0.2 | 0.1 |
| | another build of that time, on a busy host | 20 | 3.0 | **162**, and 0.1% rejected | 25 | 3.4 |
| | the floor | 6 | 2.3 | 2.5 | | |
| | Aeron Cluster | 10 | 2.5, 2.6 | 2.9, 42 | | not measured |

Aeron Cluster 1.51 ran three members that sync, with the same delays. It echoes 64 bytes at an even pace to one client beside its leader, with no gateway, matching or check of IDs.
Its slower rows are from a second machine of the same kind, which also ran [the text interfaces](#text-interfaces-and-heavy-profiles-at-050).
The journal has [each phase's share, and the other profiles](where-the-time-goes.md), for the traced build. Storms of cancels and of resubmissions had a p99 of 5.4 and 12.5 ms there.

### Capacity at 0.5.0

The same as a venue's second load, unchecked, for 8 s on the slower host and 10 to 12 s on the quicker. The target is a p99 under 10 ms at 1 million/s, and then at 2 million.

| host | build | million/s | p50 ms | p99 ms | rejected at first | the generator's lag, p99 | cores withheld |
| --- | --- | ---: | --- | --- | --- | --- | --- |
| slower | 0.5.0 | 1 | 4.7, 5.8, 4.8 | **24, 49, 27** | 0, **0.005, 0.02%** | 1.9, 5.3, 1.8 | 0.1, 1.4, 0.0 |
| | 0.4.0 | 1 | 9.6, 8.1, 8.7 | 89, 85, 77 | 1.2, 0.02, 0.4% | 8.4, 4.9, 10 | 0.2, 0.2, 0.9 |
| | Aeron Cluster | 1 | 3.3, 3.3, 3.3 | 4.6, 5.6, 4.8 | 0 | | 0.0 |
| quicker | a traced build from shortly before 0.5.0 | 1 | 3.2 | 6.9 | 0 | | |
| | other builds of that time | 1 | 4.9 | **27** | 0 | | |
| | | 1.5 | 9.8 | **216** | **2%** | | |
| | Aeron Cluster | 1 | 2.7, 2.9 | 3.3, 123 | 0 | | not measured |

With few sessions, each gateway's first core is [the first limit](where-the-time-goes.md#pushed-further). At the peak a near site writes about 200 bytes an action, and West 120.

A restart replays **2.2 million** actions a second on a shard (`bench --only replay --seconds 8`, one run).

### Text interfaces and heavy profiles at 0.5.0

Each new venue on the slower host took these loads in the table's order, unchecked, and the releases ran alternately. 0.4.0 ran only the FIX loads.
The text rows are 8 s of `halyard load --profile spike --via V --sessions 84 --patience 4`, which is 2,016 sessions. The two profiles ran for 6 s over the binary protocol.
The text rows' latencies include much of the generator's own lag. Single runs of earlier builds over FIX [were several times as quick](fix-cost.md#in-a-cluster).

| load | actions/s | build | p50 ms | p99 ms | rejected at first | the generator's lag, p99 | cores withheld |
| --- | ---: | --- | --- | --- | --- | --- | --- |
| FIX | 200,000 | 0.5.0 | 23, 24, 22 | 290, 116, 90 | 0.4%, 0, 0 | 23, 28, 21 | 0.2, 1.1, 1.2 |
| | | 0.4.0 | 2,001; 49; 42 | 15,024; 554; 707 | 35, 0.006, 0.7% | 2,206; 386; 415 | 1.3, 0.1, 0.1 |
| FIX | 400,000 | 0.5.0 | 58, 92, 58 | 162, 219, 183 | 0, 0, 0.04% | 46, 72, 53 | 0.1, 1.7, 0.1 |
| | | 0.4.0 | 1,774; 1,103; 676 | 5,480; 2,802; 2,351 | 3.1, 2.7, 4.3% | 5,321; 2,361; 1,801 | 0.6, 0.7, 0.2 |
| WebSocket | 200,000 | 0.5.0 | 108, 136, 49 | 310, 378, 184 | 0 | 121, 145, 68 | 0.1, 0.5, 0.0 |
| `mass-quotes` | 400,000 | 0.5.0 | 7.1, 7.6, 6.4 | 33, 52, 30 | 0, 0.01%, 0 | 3.4, 3.4, 5.9 | 0.2, 0.1, 0.0 |
| `sweeps` | 400,000 | 0.5.0 | 3.6, 3.5, 3.5 | 17, 21, 127 | 0, 0, 0.4% | 0.3, 0.3, 0.4 | 0.0, 0.0, 0.1 |

### The cost of each stage at 0.5.0

0.5.0's CPU time for an action, as a ratio to 0.4.0's, from one run of [`halyard costs`](../docs/scenarios.md#costs) for each flow, on a busy machine. Runs differ by up to a quarter. The indexer's figure leaves out the work that it [puts off until a spike ends](lagging-ranges.md).

| flow | gateway | its turn | sequencer | standby | matcher | a repeat | indexer |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| mostly quotes and cancels | 0.42 | 0.45 | 0.75 | 0.71 | 0.85 | 0.49 | 0.32 |
| mostly trades | 0.45 | 0.47 | 0.67 | 0.72 | 0.60 | 0.42 | 0.46 |

### A crowd at 0.5.0

An outside open-loop client sent 400,000 actions a second to North's and South's gateways, with Zipf rates unless marked. Rows marked * are of an earlier release. The first row and the slower host's are the middle of three runs, and the others one run. No answer was wrong.
*Lag* is the p99 of the client's own sending, which is part of the latency. An action that was given up counts as 2 s.

| sessions | seconds | p50 / p99 ms | lag ms | rejected | also |
| --- | ---: | --- | ---: | --- | --- |
| 50 * | 5 | 3.7 / **6.4** | 0.5 | 0 | The worst had 7.2. Release 0.2.0 had 3.6 / 5.9, on 4.2 cores of the gateways in place of 4.9. |
| 10,000 | 9 | 3.4 / **6.9** | 1.4 | 0 | The gateways took 6.7 cores. |
| 10,000, on a slower host | 5 | 9.8 / **34** | 10 | 0 | The others had 28 and 44. The gateways took 9.6 cores, and the client's own reading lagged by 50 ms. |
| 10,000, equal rates * | 4 | 29 / **196** | 52 | 0 | Nobody moved. The client's threads were full. |
| 20,000 * | 6 | 9.3 / 36 | 6.8 | 0.04% | Nobody moved. |
| 5,000 of 5,500 return with cursors 30 s old | 35 | 3.1 / 14 | 1.0 | 0 | All had caught up after **3.5 s**. |
| the same on the slower host | 36 | 4.5 / 48 | 3.4 | **0.09%** | All had caught up after **4.2 s**. The worst run rejected 0.34%. |
| 10,000 with 2 s of grace, North killed * | 5 | 73 / 2,000 | 9.4 | **2.2%** | All traded after 0.86 s and had their reports after 0.92. No order was cancelled. |

The journal shows [where the time goes](crowd-tail.md#on-the-new-gateway). `halyard scenario crowd` passes `check`, but its generator can't yet send the peak from 10,000 sessions on this machine, so its latencies and shares of rejects say little.

### Losing a site at 0.5.0

These [scenarios](../docs/scenarios.md) ran at 400,000/s, and `check` found no broken promise in a sample of the instruments.

| scenario | result |
| --- | --- |
| `site-loss --runs 1 --seconds 10`, [plotted](../docs/site-loss.svg) and checked in full | Acks stopped for **206 ms**, and the takeover's p99 was 561 ms. With two sites the p99 was 77 ms. North served 23 s after its start, and its return rejected nothing. Of the takeover's 25,660 rejects, **13,356** were on shards whose primary lived. |
| `lagging-standby --runs 1`, three times | Acks stopped for 592 to 665 ms. With `--lag 10000000`, for 1,051 to 1,389. With `--far-mbit 1000`, once each, for 0.9 and 2.3 s, where that link allows 0.7 and 2.2. The relays [hide TCP's slow start](lagging-standby.md#what-the-test-bed-hides). |
| `slow-link --runs 1 --seconds 10` | South was at most 633 ms behind, and acks stopped for 388 ms. While the link was slow, **26%** were rejected. |
| `handover --runs 4 --seconds 2` | Pauses of 8 to 9 ms, and nothing rejected. |

With North killed just before `cancel-storm` and `resubmit-storm`, in one unchecked run each, acks resumed after 222 and 212 ms, and nothing was rejected from 0.3 s on. The worst 100 ms after that had a p99 of 84 and **96 ms**. [The journal](site-return.md) has the parts of the gap.

### Overload and noisy firms at 0.5.0

One run each, with `check` passing on a sample.

| scenario | result |
| --- | --- |
| `surge --one-shard --seconds 10 --capacity 700000` | With a credit of 1,536, where the default is 2,048: of 1.9 million actions a second, 1.66 million were accepted. The p99 was **57 ms** for those, **64** for rejects and **59** for cancels. |
| `fairness --seconds 3 --capacity 850000`: floods of one session, one instrument and cancels | None of the others' actions were rejected. Their p99 was 9, **48** and 13 ms. Stalled subscribers cost them nothing. |
| `noisy-orders`, `noisy-cancels`, `noisy-replays` and `noisy-snapshots`, with `--seconds 3` | The quiet firm had no rejects. Its p99, usually about 3 ms, was 5, **15**, **21** and **10** ms. |

### Many machines at 0.5.0

On [51 machines](../docs/sizing.md#separate-machines) with TLS and a slow software network, 10,000 sessions of 0.3.0 sent the peak through a silent cut of North, and acks stopped for 0.35 s.
On 24 machines whose hosts withheld up to half of their cores, 0.5.0 rejected 16 to 24% of 1.5 million actions a second, and 0.4.0 rejected 17%. On quicker hosts an earlier build rejected under 1%.
