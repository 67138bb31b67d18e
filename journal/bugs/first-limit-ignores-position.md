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
Meanwhile its first limit is refused, since it could not hold. A default of `"none"` is still taken, and begins the count anew. Rebuilding such a firm's day from the history would end that refusal, and has not been tried.

On the day of an upgrade, `upgrade --finish` journals the earlier trades from the history (`DayPositions`). From its first entry the books count every trade aside, and its last entry makes that count the positions.
So a run that dies changes no limit's effect, and the next begins anew. Adding the missing trades in place would have shown limits half a day.

## Cost

Each side of a trade updates a row; not measured. Up to 68 MB of each shard's pages, and those rows in each checkpoint. `--finish` reads the history since the last end of a day, or all of it, and journals an entry for each position.

## Test

`PositionsTest`, `RaisedPositionsTest` and `ReleasedVenueTest.finishingAnUpgradeCountsTheDaysPositions`. The reference book now counts all of the day's trades.
`PositionsTest.aFirmThatHasPassedItsShareOfPositionsCanHaveAFirstLimit` shows the refusal, and is expected to fail.
