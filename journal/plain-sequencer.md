# A sequencer that pays for what happens

## The problem

0.4.0's primary took 682 ns an action and its standby 157, against budgets of 400 and 100. Two things stood out in their profiles.

- **Weights.** To [bound unmatched work](bugs/iceberg-sweeps-stall-shard.md), the primary summed three records of a book for every order, and the matcher kept a dozen sums. That was 21% of the one and 15% of the other.
- **Turns.** Every turn looked at everything: elections, clocks, links, disk space, and two statuses of over 60 fields, which it built only to compare them. That was 43% of the primary and over 90% of the standby, with 64 actions in a batch. Idle shards paid it too.

All figures are ratios to 0.4.0 from [`halyard costs`](costs.md), on 32 shared vCPUs at a load average of 8 to 70. Nearly all are single runs, and two runs of one build differ by up to 0.05.

| change, on `quotes`, each with those above it | sequencer | standby |
| --- | ---: | ---: |
| before | 0.98 | 1.01 |
| plain books are weighed by their best prices | 0.81 | 1.02 |
| groups across frames, cached generations, and routine turns with a review every 5 ms | 0.81, 0.85 | 0.96, 1.04 |
| a review every 20 ms, and fewer calls and readings for the clock | 0.78, 0.82 | 0.74, 0.80 |
| heartbeats and pings are routine, and a light shard is not weighed | 0.73, 0.80 | 0.79, 0.80 |
| only known IDs' places are loaded (0.92 to 0.95 of the row above, in three runs) | 0.71, 0.74 | 0.77, 0.81 |
| **budget** | **0.59** | **0.64** |

| at the end, in two runs | trades | replaces | deep | uuids |
| --- | ---: | ---: | ---: | ---: |
| sequencer | 0.63, 0.67 | 0.64, 0.66 | 0.69, 0.70 | 0.74, 0.78 |
| standby | 0.73, 0.74 | 0.76, 0.84 | 0.74, 0.75 | 0.82, 0.84 |

With `--rounds 200`, which gives the compiler more time, the standby was 0.69 on `quotes`.

**Both budgets are missed.** A lone action on four shards (`crews`) costs 0.47.

## Weights

| option | verdict |
| --- | --- |
| Weigh only deep books. | Not built. The hot book is the deep one, so most orders would still pay. |
| Publish a rough class for each book, and charge an order its quantity up to that. | Not built. By calculation, ordinary orders that meet nothing would use up the budget within West's round trip. |
| Copy a book's weight once a round. | An earlier prototype: 2%. A cold book is seen once a round anyway. |
| **Compare a plain order with the book's best prices, and charge it only if it meets them.** | Kept (`PlainCharges`). The matcher keeps five sums in a plain book, and fell to 0.94. |
| **Look at no book while the whole shard is plain and holds less than the budget.** | Kept. The books were still 6% of the profile, all of it cache misses. A shard of over 131,072 orders doesn't gain, and the flows of `costs` are too short to show that. |

Unmatched plain orders are no longer summed. Each can be filled away only once, and the journal's limit bounds their number, so the bound on a cancel's wait is looser by a constant.
That left one hole: a trade with such an order could trigger a large stop against a deep book, with nobody charged. So a book's first stop makes every order count as meeting it, until that stop is matched.

The first version made an object for each book that an order met, which `OrderPathGarbageTest` caught. The charges are now a flat array.

## Turns

`ShardLoop` sees every frame, task and wake-up of a replica, and sorts them. Whatever it doesn't know to be routine brings a whole *review*, so a new message is slow by default and never wrong.

| news | the turn |
| --- | --- |
| none | Nothing. |
| a wake-up | It passes the matcher's events on. |
| attempts, batches, offsets, a heartbeat or a sync | It also syncs, ships, works out finality and feeds the matcher. |
| any other, or 20 ms | A review. |

Routine turns need a *steady* replica: one that leads or backs an established epoch just as it did at its last review (`Steadiness`). Elections, recovery and catching up run as before.
A steady replica sends six offsets as an `Advance`, which amends its last `Status` on that link. Safety needs no clock, so a decision that waits 20 ms is like a message that was held up.
Without that message, each status would bring a review at the peer, whose next status would bring one here.

**We guessed that a review every 5 ms would be free. It ate the whole gain.** Code that runs 250 times a second is out of the caches and not yet optimized by the compiler.
A review took about 28 µs, where the same code had taken 5 in every turn. In a run of the default length, 42% of the standby's samples were in such code, against 12% in 0.4.0.
The view also made the clock three calls deep, through one call site that the compiler couldn't inline, which was 6% of the standby.

## Admission

| option | verdict |
| --- | --- |
| **Admit 32 attempts together, from any of a turn's frames.** | Kept. At the peak a frame has only a few. Any other request admits the group first. It was not measured by itself. |
| **Cache each session's generation.** | Kept. The matcher writes that row for every report. One core can't show the gain, and it was not timed on two. |
| Load the ring's place for every ID, for the sake of repeats. | A wrong guess: it made each group wait for all of its lines, and cost 5%. It is done only in a storm of repeats. |
| Groups of 16. | 1.03 of groups of 32, which is noise. |
| A second, plain path behind one word. | Not built. The tests for held attempts, epochs, room and access are about 3% together, and would be written twice. |
| Copy an action's bytes in place of encoding them. | Not built. Encoding is 2%, and the frame is gone when its group is admitted. |

## What is left

Of the primary's samples, before the last change:

| share | what |
| ---: | --- |
| 24% | Finding IDs. Each line of the index took about 90 ns, as if no two misses overlapped. We suspect the virtual machine's page walks, and didn't prove it. |
| 15% | Reading and checking attempts. |
| 15% | Deciding them, and noting their IDs. |
| 23% | Routine turns. Sending to two peers is 9. |
| 9% | Reviews. |

In one run the profile's samples gave ratios of 0.61 and 0.63, and the thread's clock 0.67 and 0.73. We believe that the rest is a cost of each turn's measurement, which is the same for both builds.
The next gain would be an index with fewer pages: IDs that count up could be found from their number, with no hash.

## Bytes

The aim was 300 bytes an action over three sites, from 429. **The journal's part has not changed.** Nothing that it writes was touched, so it was not counted again: [it was](disk-writes.md#the-bytes) 115 in the commit log and 118 in the segments.

The commit log's bytes follow its writes, and not its contents: at the peak a write holds about 2.3 KB and is padded to 4. So it gets cheaper for each action as the rate rises.

| option | bytes saved, by calculation | why not |
| --- | ---: | --- |
| Hold a write of the log until it fills a block. | about 40 | Every ack would wait 0.1 ms longer. The primary's own sync has no slack, since the standby's clients wait for it. |
| Keep the near sites' batches only in the log. | about 75 | [Cuts, reuse and catch-up](commit-log.md) would depend on the other shards. |
| File every 150 ms, and sync West every 40 ms. | 3, and 12 with 16 shards | Too little to pay for a West that is further behind. |

Both of the first two would still leave the journal about 115 bytes. On this disk [the number of requests counts](disk-writes.md#where-a-syncs-time-goes), and their size doesn't.
