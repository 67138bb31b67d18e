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

## What is still wrong

- An unbounded client's slowest answer is its own send buffer divided by its share of the gateway. On loopback Linux lets each buffer grow to 4 MB. For 32 WebSocket
  or FIX connections that was 4.5 to 5 s, against a target of 2. We cut the gateway's receive buffers to 128 KB, but it can't reach the sender's.
- The quiet firm's actions share the primary's pipeline with a window of the flood's, so their latency rises by about the time that the shard takes for 4,096 actions.
- Feeds of chosen instruments are shared by firm only while they catch up. Live, a firm's thousand feeds of a hot instrument all get their turn.
- A replica knows gateways, not firms. Its share by firm is only what the gateway lets through.
