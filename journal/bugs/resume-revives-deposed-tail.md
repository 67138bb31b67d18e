# After a `resume` from a deposed primary's journal, a void cursor passed

## Found by

A model tester of the operator's tools.

## How it showed

North was cut off with actions that never became final. South took over and acked a trade. Then South's disk was lost, West was away, and the operator resumed from North. The trade was lost, as the runbook warns, but a cursor that covered it was accepted.

## Cause

A cursor names an era and a position. North's unconfirmed actions took the positions that South had given out, and they count as the old era.

## Fix

When a forced election counts on an incomplete folder, its start record says how many positions before it neither replica knew to be final. The start's event repeats that number, and gateways refuse an earlier era's cursor that reaches into those positions. The actions themselves are kept. A page of fills now gives its cursor the shard's present era, so that a replay can pass through them.

We rejected three other ways.

- Cutting the journal where it is known to be final loses acked actions that the override could have kept.
- Stamping that end again in the new era gives the right cursors, but the stored history may already have those events under their old epoch.
- The epoch in every cursor is exact, but changes all three client protocols.

## Cost

A start record and an event of format 5. Some sound cursors are refused, at first even [at a backup's end](restore-refuses-sound-cursor.md). A gateway reads a few more pages of history, once for each era. The time is not measured.

A [snapshot that passes for a current disk](known-01-old-copy.md) raises no doubt.

## Test

`DeposedTailTest`. Its first version let South's batches reach North late, so nothing was lost in it; it now checks that North's own end survived. The era of a page of fills is in `AfterResumeTest`.
