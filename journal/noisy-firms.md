# One firm can't hurt another

Turns by firm in the gateway's [queue](credit.md) protect a quiet firm only from what waits in that queue. Five [scenarios](../docs/scenarios.md#a-noisy-firm)
showed where else one firm could take the gateway. The figures are single runs of 4 s on two shards, on a machine that was busy with
other work, so only the large effects count. On a still busier one, one of two more runs of the replays had 0.85% rejected, for a reason that we did not find.

| one firm | cause | change | the quiet firm, before and after |
| --- | --- | --- | --- |
| replays the feed 100 times | A page of history went whole to all its readers in one turn. | A budget for each turn, which firms get in rotation. | 27% rejected and a p99 of 1,368 ms; none and 16 ms |
| reads 8 snapshots slowly | A shard had 8 places for views. | 32 places, and 8 at most for a firm. | no snapshot in 3 s; 6 ms |
| pipelines over 48 binary sessions | Each connection was read in every turn, so turns grew with their number. | One of a firm's full sockets a turn. | a p99 of 191 ms; 12 ms |
| the same over 32 WebSockets | The same, and nothing shed before the deadline. | The same, and the binary protocol's shedding. | 1.7% rejected and 643 ms; none and 38 ms |
| the same over 32 FIX sessions | | | 11% rejected and 750 ms; none and 89 ms |

## Who is loud

In `fairness`, a flood of one instrument cost the other instruments 6.4% of their orders. Counting each reject by its cause showed that nearly all came from
the rule that predicts a wait from the line's length and the queue's pace. Under load, credit comes in lumps, tens of milliseconds apart. The pace is averaged over 8 ms, so
in each gap it fell to nothing, and one waiting order made any line too long. Orders that only waited for their own session's cancels had the same effect.

A longer average would still have left the 10 ms limit, which a gap trips for everyone. So we ask who causes the queue, not who waits in it: a firm or
session that asks for under half an equal share of what the shard has taken in the last 100 to 200 ms is never shed.

At first only attempts that had queued counted as taken. That failed: with the loud turned away, the queue was short when a lump came, and most of the credit went to attempts that never queued.

With the machine three to four times oversubscribed, the others' rejects went from 27% to 3.3% and 0.5%. What was left came where a gateway's shard took so little
that even the quiet asked for more than half a share.

## Text is slow

With the binary rule alone, a batch of 1,000 HTTP orders got rejects from a cold gateway, though the limit on pipelining is 1,024. So over text a backlog must
also be longer than that.

An unbounded text client waited for its own send buffer, which Linux let grow to 4 MB on loopback. We thought that a gateway can't reach that, but the buffer grows
with the segment size that the listener announces. Between two bare sockets, 3.0 MB waited in it as it was, the same with a receive buffer of 32 KB, and 2.0 MB with Ethernet's
segments, which the text ports now announce. A profile of the WebSocket's thread also showed over a third of its time in work that a shed order doesn't need: a place in the line and among
recent IDs, a regular expression, and two checks of UTF-8. `pipelining`'s slowest answers follow, from single runs on cores four times oversubscribed.

| | WebSocket | FIX | HTTP | binary, unchanged |
| --- | --- | --- | --- | --- |
| before | 4.6 and 6.1 s | 4.7 and 3.5 s | 3.6 and 3.0 s | 1.1 and 0.7 s |
| after | 2.5 s | 1.7 s | 2.2 s | 2.5 s |

## What is still wrong

- An unbounded client's slowest answer is its own send buffer divided by its share of the gateway, so enough connections always pass 2 s. They are [closed before that](bugs/known-25-pipelined-answers-over-2s.md).
- The quiet firm's actions share the primary's pipeline with a window of the flood's, so their latency rises by about the time that the shard takes for 4,096 actions.
- Feeds of chosen instruments are shared by firm only while they catch up. Live, a firm's thousand feeds of a hot instrument all get their turn.
- A replica knows gateways, not firms. Its share by firm is only what the gateway lets through.
