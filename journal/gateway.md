# The gateway

A gateway must turn one stream of events for each shard into thousands of private streams and feeds, resume any
of them from any position, and tell each client the fate of each attempt, with no state that can't be rebuilt.
Only the design below was built. The alternatives were rejected by the arithmetic given, not by measurement.

`halyard.gateway.core` knows no client protocol. An adapter calls `Session` and implements `Client`;
`halyard.gateway.binary` is the first, and [FIX](fix.md) has a page of its own.

## A reader that is behind costs no memory

A sweep of 100,000 orders is about 10 MB of fill reports for each party and 2.6 MB for each feed. A reader that
has stopped and a healthy one in a sweep look the same for a while.

| option | why not |
| --- | --- |
| Queue for each client, and close it at a limit | The limit must exceed the largest sweep, times thousands of clients. A larger sweep could never be delivered. |
| Stop readers only between groups | Simpler cursors, but the same unbounded group. |
| A scan of history for each reconnecting client | A shard's whole flow is decoded 5,000 times to find 5,000 small streams. |

So a reader with 1 MiB unsent leaves the live scan at the end of a block (8 KiB at most) and keeps only its `Place`.
The same `Scan` code later serves it from the last 8 MiB, which the gateway keeps, or from a replica's pages.

- The recent blocks are needed for more than speed. A page from a replica can always be a little older than the
  live stream, so without them a reader might chase it for ever.
- Each piece that is read serves every reader whose place lies in it, and the rearmost goes first, so crowds merge.
  Readers more than 100,000 positions apart don't wait for each other, and four pages may be in flight.
- Catch-up never passes the live stream, which alone settles attempts. Otherwise an action would be answered twice.
- A client that is far back would wait for its new acks until it had caught up. It gets them at once as repeats.
- One that is only a little behind gets no repeats, which would double what it has to read. Its attempts keep their 1.5 s limit until
  their acks are sent, because the recent blocks may move on first.

Stopping inside a group showed a hole in the events: a fill report says what the incoming order had left, and for a
replace that needed the sum of fills not yet read. `Result.filledBefore` now carries it, at one byte for most actions that trade.

## When an attempt is dead

Only two things prove that an attempt was not sequenced: its replica's reject, and a stream read without a gap from
before it was sent into a later epoch. A broken link proves nothing, so those attempts wait for the stream, or 1.5 s.

The first version held a cancel in doubt until that proof came. But a new primary takes orders before its start record
is final, 70 ms earlier when West must confirm, and those orders could trade with the quotes being cancelled. Now such
cancels go to the new primary as soon as it reports. Their IDs make that safe. A reject of the second sending is not
passed on while the first is still in doubt.

Reduces are rejected, not held: one that was held could swap places with a replace of the same order.

A session may have only as many attempts pending as the table has free. One alone gets half, and no share has to be configured.

## Timeouts

They run on a clock that counts at most 30 ms of any gap between turns. On the real clock, a gateway that wakes from
a pause would find every replica silent before reading what they had sent. A replica reports every 30 ms and may
pause for 80, so it counts as silent after 180 ms.

Lag is judged by time, since West is always some positions behind: a replica is left when it takes over 240 ms to reach a
position that another has reported, and taken back when it takes under 120 ms.

A reject names another site only after that site has heard the primary for 360 ms longer than this gateway. A backup
needs 120 ms to notice a death, and believing it sooner would send South's clients to West at every takeover.

## After an override that loses entries

We thought that gateways only needed a restart. But a cursor was a bare position, so a restarted gateway honoured one from the lost
history on the new one: it waited for that position, and skipped all before it without a word. A client noticed only if report or
sequence numbers happened not to line up. Even epochs could repeat, because the promises were lost with the disk.

| option | verdict |
| --- | --- |
| Refuse every cursor from before an override | Most overrides lose nothing, and would still stop every client. |
| The epoch in the cursor, compared with the history's at that position | Sound only if epochs never repeat. |
| Store where each override began | A new stored format, which catch-up must carry too. |
| Start each override at the next million epochs, an *era* | Chosen. Every block, ack and status already has the epoch. |

A cursor of an earlier era is good if the entry at its last position is still of that era or an earlier one, however many
overrides came since, and the next era's start doesn't [put it in doubt](bugs/resume-revives-deposed-tail.md). `EraSurvey` bisects the history for that start, and keeps each era's known range, so a crowd costs a few pages.

The position alone was not enough. After a report at p the cursor is p - 1, just as after a heartbeat at p - 1, and when p is the first lost
entry only one of the two is good. Hence `seen`.

A gateway that hears of a later era closes all its sessions and builds the shard anew. Mending its streams, attempts and queries in
place would be a second path that almost never runs.

## Cost

`GatewayBenchmark` (in the module's tests) times the gateway alone, with links that cost nothing. Two runs on a busy
32-vCPU virtual machine (load average 20):

| sessions | other events for each own action | whole-venue feeds | ns for each own action | garbage, bytes |
| --- | --- | --- | --- | --- |
| 1,000 | 1 | 0 | 955, 939 | 0.03 |
| 1,000 | 9 | 0 | 1,567, 2,599 | 0.15 |
| 5,000 | 9 | 0 | 1,568, 1,942 | 0.15 |
| 1,000 | 1 | 10 | 1,147, 727 | 0.03 |

So 200,000 own actions a second among 2 million events take a third to a half of a core before any system call. The
garbage is one `Place` for each 64 KiB of history.

## Thousands of sessions

With 5,000 sessions and 1,000 feeds at the peak, acks took seconds. Each session with an ack costs a write of about 5 µs, so turns
grow to 10 ms and more, which is stable by itself. But a link gave at most 96 KB a turn, and the hot shard's events come at 9.5 MB/s.
A link to a replica may now give 1 MB.

## Limits

- Catch-up from a replica reads one 256 KiB page for each round trip. That is quick from the local replica, but only
  3.7 MB/s from one 70 ms away.
- A refusal doesn't say where the loss began, and also meets a session that had no report in the lost stretch, since heartbeats
  move its cursor. It finds out by replaying from (0, 0).
- Eras are counted from the two remaining disks and the operator's folder. If none saw an earlier override, [an era is used twice](takeover.md#three-wrong-answers).
