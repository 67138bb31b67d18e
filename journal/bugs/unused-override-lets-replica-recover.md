# A second `resume` could let a shard go on with no new era, and nobody left out

## Found by

The simulator, in binary seeds 1329 and 1830 of 5aa3925b. 0.5.0 has the same code.

## How it showed

1. An operator resumes a shard. The site that was left out comes back empty, and the primary stays the one that the override elected.
2. Another site is lost, and the remaining backup reboots. The shard halts.
3. The operator resumes it again. The backup has the command first, and at once catches up from that primary.

Acks went on in the old era, and the missing site was later taken back with its folder. By its code, the command would have said that the override had had no effect.
Those seeds lost nothing. But if the backup had forgotten a later epoch, what that one acked would have been lost with no cut to tell clients.

## Cause

A recovering replica needs to hear both peers, except for one that an override has left out. It took the operator's leave for that, though only the new era fences the missing site.
Its other test, that the primary leads an epoch which an override began, held for the first override's too.

## Fix

`Standing.hasLeftOut` is true only once the leave has been used, and recovery goes by that. So does the rule that both peers must have stored the replica's new run.

## Cost

If a second command reaches only the backup while that is still catching up after the first, it must be given again. No format changed.

## A wrong guess

That the simulator took the earlier era for the new override's. Mending that changed nothing in either seed.

## Test

`OverrideTest.aSecondOneBeginsAnEraThoughThePrimaryOfTheFirstStillLeads`, and the mutant `anUnusedOverrideLeavesNobodyOut`.
