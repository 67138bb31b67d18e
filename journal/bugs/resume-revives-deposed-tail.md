# Open: after a `resume` from a deposed primary's journal, a void cursor can pass

## Found by

A model tester of the operator's tools.

## How it showed

North was cut off with actions that never became final. South took over and acked a trade. Then South's disk was lost, West was away, and the operator resumed from North. The trade was lost, as the runbook warns, but a cursor that covered it was accepted.

## Cause

A cursor names an era and a position. North's unconfirmed actions took the positions that South had given out, and they count as the old era.

## Fix

None yet. We worked through three ways, and built none.

- Cutting the journal where it is known to be final loses acked actions that the override could have kept.
- Stamping that end again in the new era gives the right cursors, but the stored history may already have those events under their old epoch.
- Refusing cursors past that point needs a new event, and refuses sound cursors after most restores.

An exact fix is the epoch in every cursor, which changes all three client protocols. Until then, firms must reconcile after any `resume` with an emptied or restored folder, whether or not their cursors are refused.

## Cost

None.

## Test

`DeposedTailTest`, which is expected to fail.
