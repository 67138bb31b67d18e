# The second order path

In 0.1.0 one thread did all of a shard's work, at about 2 µs an action with a flat profile. The venue shed from 600,000 to 800,000/s, and
three seconds of cancels or resubmissions at twice the peak gave a p99 of seconds. [Tuning](latency.md) had stopped paying.

Unless a line says otherwise, each figure here is one run of 8 to 15 s on a 32-vCPU Zen 3 virtual machine whose [host is shared](#the-host), with
North's p50 and p99 in ms. Only large differences mean anything. [The manual](../docs/performance.md) has the present figures.

## Two threads

The sequencer owns the sockets, the journal and the latest IDs. The matcher owns the books and the history. They share two things: mailboxes
of bytes, and a read-only view of the history's index. The simulator runs both as loops of its own, interleaved by the seed, and stalls the matcher as a fault.

| choice | taken | the other way |
| --- | --- | --- |
| Who writes events to the gateways | The sequencer, from a mailbox. It costs a wake-up: events reach a gateway about 0.2 ms after they are matched. | Sockets of the matcher's own would save that, but each gateway would need two links to each replica, with statuses and events no longer in one order. Not built. |
| What the sequencer remembers of an ID | The whole ID, in a ring of 4 million, 48 bytes each. | A fingerprint and a journal position take a third of that. But every cancel hits, and each hit would have to be confirmed in the journal. Not built. |
| IDs older than the ring | The sequencer reads the history's filter, marks and tables itself, and checks afterwards that they were still current. Only a "maybe" goes to the matcher. | Asking the matcher about each would put it on the ack's path twice. |
| Who indexes the history's tail | The matcher, at about a sixth of its time. | A third thread. The matcher was not the first limit, so we left it. |

Nothing is ever deleted from the ring's index: a number that has left the ring is a free place. A new primary starts with an empty ring and reads the
unmatched journal into it, which also disposes of a cut tail's IDs. A review found that after 2^32 places, lines that had never spilled looked as if they had.
Answers stayed right, but misses grew long.

## How many shards

We had expected fewer shards to win, since each costs packets and wake-ups. They do at the median. In a storm the hot shard's matcher decides.

| shards | 400,000/s | cores | cancel storm | resubmit storm | 1 million/s on a starved host, rejected in two runs |
| --- | --- | --- | --- | --- | --- |
| 1 | 3.3 / 13 | 7.8 | | | 10 and 13% |
| 2 | 3.4 / 18 | 10.3 | 5.0 / 51 | 86 / 2,000 | 0.3 and 1.3% |
| **4** | 3.9 / 9 to 12 | 13.0 | 4.5 / 21 | 3.7 / 18 | 0.1 and 2.1% |

The host was quieter for the last row's first four cells, so the p99s at 400,000/s don't rank them. Four stays the default for its headroom.
Sharing threads and links among shards [came next](crews.md).

## Pacing batches, which lost

A wake-up or a send costs 10 to 20 µs here, and a primary's sequencer spends over half its time on them. So we made it seal a batch at most every
so often, and made a gateway do the same with its submits (commit `95b6e6e`). A gateway's turn already takes about that long, and the sequencer still woke for each packet.

| seal, submit, in µs | p50 / p99 | cores |
| --- | --- | --- |
| **0, 0** | 3.85 / 8.8 | 13.1 |
| 200, 0 | 3.77 / 8.1 | 12.8 |
| 200, 150 | 3.82 / 9.0 | 13.0 |
| 400, 250 | 4.21 / 11.6 | 12.5 |

A rest of 200 µs after every turn of every loop (`beat_micros`) took the median from 3.5 to 4.5 ms on two shards.

## Repeats

The first resubmit storm on the new path was no better than on the old: a p99 of 11 s. A repeat needs its action's position, and a block of events stores only its first. So each
repeat decoded half a block, and blocks are longest in a storm. That took a third of the matcher, and then retries buried the gateways.

The index entry has no room for a position, and its format is released. So the matcher leaves **landmarks**, one for each 256 bytes of the tail, and a repeat
counts on from the nearest. With those, with its cache misses overlapped, and with the shorter reads below, two shards went from 3.4 s to between 1.2 and 2 s, and four had 18 ms.
A repeat still costs the matcher about as much as a new order.

## The gateway is now the first limit

It reads every event of every shard, and answers for a fifth of them. At 800,000/s its own code took 2.8 µs for each of its actions. Four changes took that to about 2.2, at 1 million/s:

- Others' actions are skimmed for their instrument and sequence number.
- The table of attempts uses only as many buckets as it needs.
- Pooled attempts are handed out lowest first, so a burst walks through memory in order. The Java client does the same.
- A client's connection gives 16 KB a turn, not 96. What has been read must stay in the cache until its ack.

The profile at 1 million/s is flat: sends 24%, receives 18%, skimming 11%, checking and noting an attempt 11%, settling it 6%, and encoding its ack 6%.

## The host

With an idle machine and no long write or turn in the engines, p99 at 400,000/s was still 20 to 40 ms in some runs. We suspected the disk, the collector, the
compiler, TCP and the scheduler in turn, and counted each. None was it. In each bad stretch one gateway ran its usual code several times slower for about 100 ms.

A program with nothing of ours in it showed why. Twenty threads each chased pointers through 1.5 MB, which is more than a core's own cache and far less than the shared one.

| ns a load, over windows of 10 ms | median | p90 | p99 |
| --- | --- | --- | --- |
| 1.5 MB, while our p99 was 16 to 25 ms and 0.1.0's was 294 | 15 | 231 | 577 |
| 200 KB, at the same time | 5 | 6 | 13 |
| 1.5 MB, eight minutes later, while our p99 in the storms was 20 | 15 | 17 | 20 |

At times, then, a tenth of the cores have no shared cache to speak of. The floor fits in a core's own cache and hardly notices, so the ratio to it is unfair to any real
program on such a day. It also means that cost grows with what is in flight, and so a thread that falls behind gets slower. That is why the last three changes above are about memory.

## Against the earlier versions

Each pair ran alternately on a second machine, three times, each time on a new venue. The spike lasted 20 s and the storms' runs 9. The floor's p99 was 3.8 to 5.6 ms.
Cells give North's p99 for each run, in ms. The new path is at commit `a75515b`.

| | the spike | cancel storm | resubmit storm | rejected in the storms |
| --- | --- | --- | --- | --- |
| 0.1.0 (`048bdeb`) | 29, 9.5, 8.8 | 1,161, 1,315, 1,306 | 12,141, 2,001, 2,595 | 3 to 30% |
| the new path | 13.9, 13.6, 10.8 | 22, 21, 16 | 47, 28, 16 | 0 to 0.015% |
| the baseline (`4e4a05f`) | 51, 27, 17 | | | |
| the new path | 12.8, 8.1, 7.2 | | | |

The first pair made us fear that the plain spike had got worse. The host had withheld more CPU from the new path's runs, so we ran it again, with variants, for 12 s each:

| | p50 | p99 | cores |
| --- | --- | --- | --- |
| 0.1.0 | 4.5, 4.0, 3.9 | 17.8, 8.7, 9.7 | 9.6 to 12.1 |
| **four shards** | 4.4, 4.5, 4.2 | 11.9, 9.5, 8.2 | 12.1 to 13.3 |
| two shards | 3.8, 3.7, 3.7 | 7.9, 8.2, 7.6 | 10.1 to 10.4 |
| four, paced at 300 and 100 µs | 4.2, 4.1, 4.2 | 8.3, 8.4, 8.8 | 12.6 to 12.9 |
| two, sealing every 200 µs | 3.9, 3.8, 3.7 | 8.8, 8.1, 8.4 | 9.9 |

So on a calm host the new path has not improved the plain spike. Its median is about 0.3 ms worse, which we put down to the two wake-ups around the matcher. What it has bought is headroom.
Two shards are a little quicker, but on a quiet host their resubmit storm had a p99 of 42 ms against 7 to 10. With all flow on one shard (`one-instrument`) the
venue used 7.6 cores and had a p99 of 4.7 ms, which suggests what sharing one sequencer and its links among a node's shards could give.
