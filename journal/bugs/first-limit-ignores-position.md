# A first risk limit ignored the position of the day

## Found by

The model tester of the caveats.

## How it showed

An account bought 1,000, and its firm then got limits of 500. It could buy 500 more, but not sell the 1,000.

## Cause

A shard counted a firm's trades only from its first limit.

## Fix

From level 7 every firm's trades are counted (`CountedFirms`).

A venue need never set a limit or end a day, so counting without a bound would fill its memory and disks. Firms without limits therefore share about a million positions on each shard. One that passes its share is not counted until the day ends.
Meanwhile its own first limit is refused, since it could not hold. A limit of `"none"` is still taken, and [leaves the day unknown](limit-of-none-skips-recount.md).

On the day of an upgrade, `upgrade --finish` journals the earlier trades from the history (`DayPositions`). From its first entry the books count every trade aside, and its last entry makes that count the positions.
So a run that dies changes no limit's effect, and the next begins anew. Adding the missing trades in place would have shown limits half a day.

`risk limit` makes the same recount for one firm that has passed its share, so the operator's first limit is not refused for that. The firm's rows then take none of the shared room, and its own limits are taken afterwards.

## Still open

Until the operator does that, such a firm's own first limit is refused. An answer is due in 2 s, and a recount of 800,000 positions took 24 s on a busy machine. These were weighed, and not built:

- **Take the limit, and recount afterwards.** Meanwhile it would not hold, or would have to refuse orders that are within it.
- **Have the primary recount after a refusal.** The first request would still be refused, and any such firm could set off a read of the whole day.
- **Count every firm without a bound.** A venue that ends no day would keep a row for every pair that has ever traded.

A limit that holds at once needs the position, which is either kept or read from the day's history. Neither has a bound. Only rows that spill to disk would give both a bounded memory and a prompt answer, and matching reads no disk.
So this is a limit of the design, and no proof. The refusal is true, and nothing trades past a limit that was taken. A firm avoids it by setting any limit, even `"none"`, before it trades.

## Cost

Each side of a trade updates a row; not measured. Up to 68 MB of each shard's pages, and those rows in each checkpoint. `--finish` reads the history since the last end of a day, or all of it, and journals an entry for each position. So does `risk limit` for a firm that has passed its share; for any other it journals one more entry.

## Test

`PositionsTest`, `RaisedPositionsTest` and `ReleasedUpgradeTest.finishingAnUpgradeCountsTheDaysPositions`. The reference book now counts all of the day's trades. The command's recount of one firm was run by hand on real processes, since it takes 800,000 trades.
`PositionsTest.aFirmThatHasPassedItsShareOfPositionsCanHaveAFirstLimit` shows the refusal, and is expected to fail.
