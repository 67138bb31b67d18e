# The market's engine

The reference book had the [rulebook](rulebook.md), and the engine had none of it. The engine assumed that an entry is one action, that every order is shown, and that it needs no clock.
Old journals had to replay to the same bytes, and a plain order was to take no more memory and under 3% more time.

The engine now has every rule, and [clients reach them](order-terms.md).

## Events

| question | chosen | why, and what lost |
| --- | --- | --- |
| How does a reader know that a group goes on? | One byte *after* the step, added when the next event comes. | A prefix needs the matcher to know what will follow. And cut off before that byte, a step reads as a whole group, so a repeat is what it always was. |
| Where do terms go? | After the action, in an object that is made on first use. | The layers between only copy actions. |
| A quote | A `new` with terms, and two steps that are one answer. | A fifth kind would have touched IDs, credit and every switch. |
| What may the feed show? | `OrderDetails` on a result, fill or cut: terms, limit, priority, reserve, and what was shown before. | A gateway keeps no book. Plain events have no details, and so no new bytes. |
| An uncross's reports | Fills without an ack. | The plan was an ack of a replace with no ID. Released programs take such an ack for a cancel, and FIX would say "Replaced". They already get a taker's fills without an ack, when another session replaces their order. |
| The state after a closing call | It holds at once, and is told at the end of its position. At first a later entry announced it. | Released libraries take a change of status for the whole of its position. |
| A bust | Its sender copies the trade from the history, and the ID index gets an entry for each side. | The books keep no trades. Without the entries, an ended order's status would still count it. |

## Books

- **One matcher.** A second one for instruments with rules would have left the plain path alone, but stated priority twice. Plain instruments share one empty `Market`.
- **An order's record** is still 112 bytes. Terms take 48 more, named by half a word that was free. A quote is one bit, and lies in the index under its side.
- **Parked stops** are ordinary records in a second pair of ladders, and a call's market orders have the rank 0. So views, sweeps and checkpoints needed little.
- **Every firm's trades are counted,** within a fixed room for firms without limits. Counting only from a firm's first limit [gave wrong answers](bugs/first-limit-ignores-position.md).
- **The clock** is the highest stamp, but goes back to one that is over a minute behind. A cap on each batch's advance lost: batches are so frequent that it caps nothing,
  and a venue that was down must jump. A primary whose clock is far ahead can still expire orders early.
- **A command's controls** have an [identity](bugs/takeover-uncrosses-twice.md), so a command in doubt is simply sent again. A [fingerprint](bugs/rerun-close-shuts-next-day.md) tells the rerun of a failed auction command.
- **Ticks** are worked out from the matched state, so a takeover hands nothing over.

| bound | capacity, of which one firm gets three quarters | past it |
| --- | --- | --- |
| a book's stops; its good-till-date orders | 200,000 each | `REFUSED_TOO_MANY` |
| its hidden peaks | 400,000 | the same |
| a shard's rows of risk use, 64 bytes each | 134 million | the same |
| risk limits, and blocks, of firms and of operators | 100,000 each | declined |

A shard also takes 100,000 protections, whose windows are at most 60 s. Terms and rows are outside the memory budget's count of orders, and spill as other pages do.
These bounds are for one book, so the primary also [paces orders by what they could set off](bugs/iceberg-sweeps-stall-shard.md).

## Evidence

`RulebookTest` compares decoded events with the reference book's steps, on random flows, all 87 worked cases and Shanghai's 546 trades. In the flows and cases it goes on from checkpoints
that were written amid trading. `ReplicatedMarketTest` replays a real shard's history, with its own ticks and three lost primaries, on the reference book.
On real processes, the Java library of 0.2.0 got each of the 593,690 fills of an uncross once, and its feed added up to the official volume.

The comparison found two faults. The last price had been put in two words that looked free, and were shortcuts. And only a run with `-Dhalyard.rulebookSeeds=600` met a replace with a stop price
that got the wrong one of two refusals.

## Speed

From batch to events, without the history, on an idle 32-core EPYC with an engine's flags. The commands are in [scenarios](../docs/scenarios.md#the-books-and-the-history-alone).

| what | target | first run, on cold code | later runs |
| --- | --- | --- | --- |
| an uncross of 500,000 orders | 250 ms | 475 to 507 ms | 324 to 365 ms |
| a cascade of 100,000 stops | 250 ms | 187 to 252 ms | 94 to 99 ms |
| 150,000 expiries | | 164 to 169 ms | 152 to 161 ms |
| 2 million orders in 2,400 books of one shard, of which half trade | | | 790 to 1,046 ms |
| the same, nearly all | | | 1,482 to 1,667 ms |
| 4 million actions of `spike` | | | 1.9 to 2.3 s |
| with corridors, risk limits, stops and icebergs | | | 3.1 to 4.2 s |

**Plain flow missed its 3%.** In nine runs each, an action took 435 ns (402 to 490) before and 471 (418 to 483) after, with the same events. Both builds in one process, taking turns every
100,000 actions, differed by 7% (4 to 11). Records of five cache lines for the books in place of four, and fewer looks at the details, made that 6% (4 to 9), which is within the noise.
A profile shows no one cause. The table is from before those changes, and before rows of risk use were prefetched in two passes.

**The large uncrosses missed too.** On a default local cluster, with six sessions in one client process taking the fills, one run each:

| what | another instrument of the shard waited | the last uncross was stamped after | the last fill was heard after |
| --- | --- | --- | --- |
| 500,000 orders in one book | 1.5 s | | 2.9 s |
| 2 million in 2,400 books, by `auction uncross --all` | 4.7 s | 8.7 s | 18 s |

Every fill came once, but the shard changed its primary in both runs. The guess had been that it wouldn't, since all three replicas trail alike. But a primary counts as stuck after 480 ms, and hands over to
whichever backup finishes first. It is now excused 10 µs for each step and fill of an uncross or a cascade. Those runs are from before that. In one run since, on a busy machine, the 500,000 kept their primary.

[Later work](engine-cost.md) shrank the record, won the plain flow back and shortened these stalls. An uncross is still one entry, whose 31 MB of events go ahead of later acks. To get under 250 ms it would have to be several entries, with the instrument's actions held between them.
