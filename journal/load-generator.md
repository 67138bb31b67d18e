# Keeping the load generator out of the latency

Latency counts from a row's scheduled time, so every delay in the generator would be blamed on the venue. The report therefore has
`send_lag_ms`, and the generator was first run against stand-in gateways that ack at once.

All figures are single runs on a 32-core virtual machine that was busy with other work (load average 30 to 40).

## A cold JVM

| start, at 400,000/s for 5 s | send lag p99 | latency p99 of the first 300 ms |
| --- | --- | --- |
| cold | 423 ms | 498 ms |
| after two rehearsals of 0.8 s against a stand-in in the process | 5.0 ms | 8.0 ms |

Warming up against the venue would have warmed the venue too, and hidden how a newly started one behaves. So the rehearsal has its
own stand-in, which also sends rejects and fills and drops a connection, because a takeover takes those paths.

We guessed that flows under 50,000 rows needed no rehearsal. A flow of two rows then left 27 and 33 ms late. Short flows now get
a rehearsal of 50 ms.

## Threads

Senders do nothing but submit and read answers. Reading the flow and keeping histograms each have a thread, behind ring buffers.

| CPU for each row | at 400,000/s | at 2,000,000/s |
| --- | --- | --- |
| six senders together | 11.4 µs | 3.0 µs |
| reading the flow | 266 ns | 435 ns |
| figures | 141 ns | 97 ns |

A sender's cost falls with the rate, because more rows share each system call.

One earlier run at 2,000,000/s fell a second behind, while it got only 4 cores' worth of time. The later one held the rate with 7.

## Thousands of sessions

With 10,000 sessions at 400,000/s the generator fell 4.7 s behind. We blamed the library's cost for each row. The cause was the sender's turn: it read every socket that had input,
heartbeats included, and then sent 512 rows at most. Long turns therefore lowered the rate, where they should have put more rows in each write.

A turn now sends for as long as it did other things, up to 50 µs a session and 20 ms. `ClientGroup` visits a session only for news or a timer, in place of every 20 ms, and a request stands in for a ping.
We timed the three only together, once, and before the limit for each session: one thread with 1,680 recorded sessions against stand-ins, side by side on a busy machine.

| offered 40,000/s | sent | lag p50 | lag p99 |
| --- | --- | --- | --- |
| before | 27,600/s | 2,408 ms | 3,080 ms |
| **after** | 40,000/s | 19 ms | 56 ms |

## The beat

With few sessions, socket writes were 65% of a sender's profile, so we expected a beat to halve its cores. A real cluster at 400,000/s, three venues with loads of 3 s, on a slow but calm host:

| beat | the generator's cores | its lag's p99, ms | the acks' p50, ms |
| --- | --- | --- | --- |
| none | 4.3 to 4.6 | 2.0 to 2.8 | 5.3 to 6.3 |
| **100 µs** | 4.1 to 4.4 | 2.0 to 2.6 | 5.4 to 6.1 |
| 200 µs, two loads | 3.9, 4.0 | 2.2, 2.3 | 5.3, 5.6 |

It gains only 0.3 cores, presumably because a turn's writes already take about that long. A longer beat would add to every latency on a quick host.

## What a row still costs

About 1,300 ns at 450,000/s on one thread, 850 of them outside the kernel, before these changes and after. The profile is flat: the clock, the hash chains, copying the action and the ID's text take 3 to 10% each.
The Parallel collector with huge pages changed nothing. Neither did the usual inlining, the compiler's traps or no bounds checks differ from one another. We didn't build flat submissions or rows that are encoded ahead.

At 3,000,000/s on six threads, on an overloaded machine, the old sender held the rate with a lag of 317 ms, and one whose turns could always send for 20 ms reached 2,100,000/s. Each ran once. Hence the limit for each session.

## Two million a second on three cores

`GeneratorBenchmark` runs 48 sessions against three stand-ins, without a record. These are single runs of 4 s, three at a time on 10 or 11 cores each of an otherwise idle 32-vCPU EPYC.

| rate | threads | beat, µs | cores | lag p50, ms | lag p99, ms |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 2,000,000, before | 6 | 100 | 5.99 | 0.09 | 1.4 |
| 2,000,000 | 2 | 100 | 2.75 | 142 | 469 |
| 2,000,000 | 3 | 100 | 3.83 | 0.20 | 7.7 |
| 2,000,000 | 3 | 500 | 3.48 | 0.60 | 90 |
| **2,000,000** | 4 | **1,000** | 2.94 | 0.76 | 4.8 |
| **400,000**, before | 6 | **100** | 3.45 | 0.07 | 0.17 |
| 400,000 | 3 | 100 | 2.48 | 0.07 | 0.47 |
| 400,000 | 2 | 100 | 1.93 | 0.10 | 0.82 |

We had guessed that rows were too dear. But over half of the six cores went to system calls: each beat costs every session a write and a read, whatever the rate.
Fewer threads only make turns longer by saturating, and then have nothing left for a burst. So the beat now grows with a profile's peak above 400,000 a second. It costs about a millisecond at 2 million. The default of six threads has not been timed with that beat.

| change, at 1,500,000/s with a beat of 1 ms | ns a row, before | after |
| --- | --- | --- |
| Reading the clock once in 16 rows, and dating an ack by its socket's read | senders 1,364, 1,217 | 1,393, 1,318; with the next change 1,279, 1,275 |
| Finding a row's session without branches, in a smaller table | feeder 311, 325 | 299, 284 |

The first gains nothing that these runs can show, though the clock was 7% of a sender's profile. The rest is mostly the library's hash chains and its copy of each action, which we left.

## Lag over FIX

At 200,000 a second the generator fell seconds behind. Text costs it several times as much to read, so a turn could read for tens of milliseconds. It then sent for 50 µs a session, and each step gave twelve queues of retries as much as the new rows.

Over a text interface a turn now sends for as long as it did other things, up to 100 ms. Retries have one step, and then only what new rows leave. Retries also end at 0.9 s and not 1.5, [for another reason](bugs/fix-load-leaves-rows-unresolved.md).
We timed the three only together, once, for 4 s on one cluster, at a load average of about 150:

| generator | lag p50, ms | lag p99, ms | acked of 800,000 | unresolved |
| --- | ---: | ---: | ---: | ---: |
| 0.4.0 | 447 | 3,611 | 401,477 | 283,217 |
| **now** | 23 | 200 | 655,330 | 13,104 |

The old one ran first, on a colder venue. Neither has been timed on a calm machine.
At a load average of 260, with a record and three threads, the new one was still 10 s late at the median.

## Lag in a storm of resubmissions

Release 0.2.0 lagged 400 ms when a site died in such a storm, and the release before it under 50. Between them only the library changed. We suspected its list of borrowed repeats, which was searched at each stray reject, but that was 0.2% of a profile.
With 200,000 rows waiting, 22% went to finding submissions, in tables that 0.2.0 gave a second hash chain. Retries could also take six times as much of a turn as new rows. That profile is from an overloaded machine, so neither is proven to be the cause.

## Lag when a site dies in a storm

[These storms](loss-in-a-storm.md) had a lag of up to 1.3 s. We found three causes.

**A file is parsed too slowly.** A row took one thread 0.85 to 1.6 µs on a busy machine, the most when gzipped and with UUIDs. The queues held about half a second of a storm, so a storm of a million a second left late, and then at once.
They now hold up to 512 MB of a file, which is seconds. Parsing on several threads was not built: rows depend on the line before, and a quoted field may span lines. A file that stays above the parser's rate still falls behind.

| lag's p99, ms, for a gzipped `resubmits-and-sweeps` with UUIDs against stand-ins, alternately on a busy machine | | | |
| --- | ---: | ---: | ---: |
| 8 MB a sender | 866 | 0.7 | 442 |
| **64 MB** | 1.0 | 0.7 | 0.6 |

On an idle machine, with half of the IDs UUIDs, the small queues were enough.

**The library walked all of a session's calls,** twice at a disconnect and twice more at each shard's barrier. A sender has about 25,000 then, and each step misses the cache, so a disconnect took it 60 ms and the barriers 40.
A disconnect now visits each once, and each shard lists the calls that await its barrier. Ending the barrier's search early came first, and left 30 ms. [Moving sooner](loss-in-a-storm.md#leaving-a-lost-site-sooner) leaves a third fewer.

**New heap.** Senders stood still for 28 to 57 ms where a table grew, which we took for the first touch of its pages. On 16 cores or more the launcher now touches the first gigabyte.

| lag's p99 in the 5 s from the loss, ms, one profiled run each | cancels | resubmissions |
| --- | ---: | ---: |
| before | 28 | 88 |
| one walk, and a touched heap | 7.7 | |
| one walk, and G1 with huge pages, whose refinement took 0.6 cores | | 35 |
| one walk, a touched heap, and moving sooner | 5.1 | 16 |
| and the barriers' lists | 13 | |

The runs of cancels after the first are of a harder flow. These changes were not timed apart, and one run differs from the next by as much as the last two rows.
The aim of 10 ms is met over a whole run, with 1.1 to 6.0. It is missed in the 0.4 s of the move, when a sender still spends about a microsecond on each call in doubt, and as much on sending it again.

## Giving up a row in doubt

A resubmission can get `OVERLOAD` without a lookup, so that reject doesn't show that the first attempt was never sequenced.

| option | verdict |
| --- | --- |
| Ask for the order's status | It knows only the IDs of new orders, and not those of replaces. |
| Send a cancel under the same ID | Certain, but it adds actions to the flow. |
| **Read the session's reports past the row's last chance** | Chosen (`load/Doubts`). One status query for a session and shard gives the position to wait for, whatever the number of rows. |
