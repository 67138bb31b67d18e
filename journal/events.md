# Storing events, or making them again

Events follow from the journal, so a replica needn't store them. Commit `bdadfa2` doesn't. It keeps the whole journal and every
checkpoint, and answers a read of old events by matching from the checkpoint before them, on a helper thread. The two stretches that were
made last stay in memory. It can't restart, which a measurement doesn't need.

## The runs

Three rounds, timed alternately on a noisy 32-vCPU Zen 3, before the commit log. Each venue took two loads of 11 s at 400,000/s, with
`check` on a sample. Between the loads, 1,000 orders were sent and a feed's cursor was noted. Afterwards, with the events out of the page
cache and out of those two stretches, the orders were resubmitted and the feed was resumed. Every repeat got its first outcome.

| | **stored** | made again |
| --- | --- | --- |
| first load: North's p99, ms | 20, 16, 15 | 18, 20, 20 |
| second load: North's p99, ms | 23, 17, 11 | 365 with 2% rejected, 25, 20 |
| engines' cores in the second load | 7.7, 7.6, 7.5 | 8.5, 8.3, 8.2 |
| bytes that a site writes for an action, first load | 133, 141, 140 | 93, 83, 82 |
| the same, second load | 169, 170, 170 | 115, 129, 128 |
| the slowest old repeat, ms | 6, 5, 8 | 4,470, 911, 1,007 |
| a resume, until every shard has given an update, ms | 110, 73, 108 | 1,835, 1,464, 941 |

## Why storing wins

- **The shard's thread saves nothing.** It must still encode each event for the gateways, keep the recent ones, and index their IDs. The
  writes were on another thread all along.
- **Old events are on the order path.** The index holds only hashes, so a hit is confirmed in the log, and a cancel of an old order is such a
  hit. One that misses the two stretches waits a second. We had thought only of resumes and repeats.
- **The disk takes a quarter to two fifths fewer writes, but holds no less.** An entry is about as long as its events, and the checkpoints come on top.
- Every later release would have to match an old journal exactly as the release that wrote it did.

More checkpoints would shorten the wait, and use up the saving.
