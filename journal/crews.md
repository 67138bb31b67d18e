# Crews and trunks

The [second order path](order-path.md) bought headroom, and left the plain spike where it was. Each of a node's four shards had its own thread and its own
connections, a packet or a wake-up costs 10 to 20 µs on these machines, and all flow on one shard had a far better tail. So we shared them.

Figures are North's p50 / p99 in ms on a 32-vCPU Zen 4 virtual machine, from single runs of 8 to 30 s. A dash means not run.

## Who shares a thread

A *crew* is the shards on one sequencer thread. Their links to another thread are *strands* of one connection, a *trunk*. Trunks are a view of a `Loop`, so the
replicas, the gateway and the simulator hardly know of them. Each shard keeps its matcher.

| crew | 400,000/s | cores | cancel storm | resubmit storm | 1 million/s |
| --- | --- | --- | --- | --- | --- |
| each shard alone (before, an hour earlier) | 3.75 / 8.9 | 12.5 | - | - | 6.7 / 50 at 1.1 million, profiled |
| all four (commit `d512543`, with `11c335b`) | 3.32 / 7.6 | 8.2 | 3.4 / 7.4 | 3.8 / 61 | 4.2 / 13.6 |
| two, with different homes | 3.14 / 6.3 | 9.3 | 3.3 / 7.2 | 3.1 / 6.8 | 3.7 / 8.2 |
| **two, with one home** | 2.99 / 4.9 | 9.5 | 3.1 / 6.6 | 3.0 / 7.2 | 3.4 / 7.6 |

We had expected one thread for all four to win, and it does in cores. But an ack passes a sequencer five times, and each pass waits for a turn. In a burst
a primary's turn is long, since an action's ID lookups take about 650 ns, half of it in cache misses. With crews by home, the thread that backs has no such work.

Sharing had a trap. A turn read as much of a peer's connection as of each gateway's, so six gateways made turns in which the peer's stream fell behind, with its
statuses behind its batches. At 1.3 million/s, the p99 from sequencing to finality was 48 to over 80 ms. Reading peers to the end took it to 23 to 32.

Links between an engine and West's stay apart, because one connection carries only 4 MB in a round trip of 70 ms. A gateway's trunk to a far replica has that bound, which we have not measured.

A strand closes by itself. Closing the trunk with it would have been simpler, but a diverged replica refuses its peers for ever, and would have kept its crew's links flapping.

## Excerpts for every gateway

A gateway spent a fifth of its own time stepping over other gateways' events. Replicas could already send excerpts, but they parsed each event again for it, so they did so only for
three gateways or more. Now the matcher notes who wants each event as it makes it. That takes about 7% of the matcher, and the unfiltered mode is gone. We changed this
together with the crews, so its own share of the gain is not known.

## Small things, switched every second within one run

Single runs differ by more than most changes do. So a temporary switch changed the variant each second, in all processes at once, for 26 to 32 s at 400,000/s.

| variant | p50 / p99 | against, in the same run | kept |
| --- | --- | --- | --- |
| sequencers and gateways poll for 300 µs | 2.86 / 4.3, and 2.97 / 4.6 | 3.02 / 5.2, and 3.11 / 5.2 | on 24 cores or more |
| matchers and the log's writer poll | 3.00 / 5.6 | 3.02 / 5.2 | no |
| clients gather their writes for 150 µs | 3.04 / 5.0 | 3.02 / 5.2 | no |
| clients and gateways both gather for 200 µs | 3.11 / 4.9 | 3.02 / 5.2 | no |
| West is written to every 1 ms, not 0.4 | 3.45 / 6.7 | 3.63 / 6.3 | yes, for the median |

The losers here were temporary switches, and have no commit. Reno, the Parallel collector with huge pages, and the compiler's default traps made no difference that we could tell from noise.

## What is left of the tail

We thought that bursts set the p99. An even pace had nearly the same: 6.8 ms against 7.4. We then blamed the disk, but on a second machine the data in memory was no better.
Logging each long turn and write showed one thread at a time running ten times slower for about 100 ms, which is [the host](order-path.md#the-host) again, and now and then a sync of 3 to 14 ms.

At higher rates bursts do decide. One queue that is fed the spike's arrivals has a p99 wait of 9.4 ms if it can serve 1.5 times the rate, 3.2 ms at twice, and 1.7 at three times. So 10 ms at
1.5 million/s needs every stage to carry about 2.7 million. The four near gateways carry about 2 million between them. A gateway's profile is flat: 40% in system calls, 27% on events and 21% on
submits. More gateway threads are the next step, but on this machine they would take the load generator's cores.

A whole-venue feed shares its gateway's thread. At 1 million/s it made turns so long that the loudest session sent more than a turn's 16 KB, and was shed: a p99 of 150 ms. Reading 64 KB of
a socket that the last turn didn't empty gave 28 and 15. A run of 90 s at 850,000/s still had 0.33% rejected, and only the gateways with feeds logged long turns. Feeds [now have a thread of their own](idle-cores.md#feeds).

## Against the earlier versions

Each pair ran alternately on a second machine, three times, each time on a new venue. Its host was busy for the first pair, where the floor's p99 was 5.1 to 9.5 ms, and calmer for the second, with 3.6 to 5.2.

| | the spike's p50 | its p99 | cancel storm's p99 | resubmit storm's p99 | rejected in the storms |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 (`048bdeb`) | 7.4, 7.6, 6.6 | 34, 23, 17 | 11,575, 7,787, 11,207 | 7,545, 6,332, 6,468 | 16 to 33% |
| crews (`5145b22`) | 7.0, 5.8, 5.5 | 24, 13, 12 | 25, 19, 22 | 51, 27, 75 | 0 to 0.39% |
| the baseline (`4e4a05f`) | 6.7, 4.1, 4.2 | 154, 13.3, 14.5 | | | |
| crews | 3.7, 3.7, 3.6 | 9.4, 7.4, 7.2 | | | |
