# A `resume` that failed could take effect later

## Found by

Reading. The model testers of the core and of the operator's tools both showed it.

## How it showed

The command failed because the two sites were cut off from each other. The operator brought the third back, the cut healed, and the override shut out the only copy of an acked order.

## Cause

A replica kept the operator's word for as long as it had no primary.

## Fix

An override that has not begun its era lapses after 12 s, before the command gives up, and as soon as the missing site is heard with a complete folder. Until it has begun one it doesn't ease a recovery. One override begins one era at most.

## Cost

An override whose election needs over 12 s must be given again.

## Test

`OverrideTest.oneThatWasNotUsedInTimeLapses` and `oneEndsWhenTheMissingSiteIsBack`.
