# A second `resume` could begin no new era

## Found by

A model tester of the storage fixes.

## How it showed

A shard that had once been resumed was restored from a backup. The link between the two replicas came up while `resume` waited. The shard went on in its old era, and honoured a cursor from the lost stretch.

## Cause

It came with the fix that lets a failed `resume` lapse. The emptied replica first heard of the earlier override after the command, and took that for the present one having taken effect. So it skipped the new era.

## Fix

An override counts as made only by an epoch that the replica has promised since the command. The command also ends a campaign that is under way, whose epoch would be of the old era.

## Cost

None.

## Test

`SecondResumeTest.anEarlierOverrideThatIsFirstHeardOfAfterTheCommandDoesNotPassForIt`.
