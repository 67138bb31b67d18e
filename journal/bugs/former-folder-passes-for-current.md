# A folder that its replica had left passed for the current one

Also known as copy-from-before-upgrade-passes.

## Found by

A model tester of the storage fixes.

## How it showed

North was moved to a larger disk, and later came back on the original, beside an empty South. All three served, and twenty acked orders were gone with no halt. A copy from before the upgrade to format 5 did the same.

## Cause

The [stamp](known-01-old-copy.md) tells a copy from its original. But a move makes the original the old one, and an earlier format has no stamp. Nothing in such a folder shows its age.

## Fix

The peers remember it (`Runs`). Each start takes the next number once it has recovered, and announces it once it is on disk. All three store the highest that they have heard of each site, and pass them on. A recovering folder with a lower number is incomplete, to itself and to any peer that knows, so no election outruns the news. Earlier formats count as 0.

A folder is thus called old only if a later one has really recovered. We weighed taking the number before the catch-up, so that both peers are sure to have it. But then the disk that is being replaced would no longer end a halt, though its successor had never counted.

What remains: if the third replica goes away during that catch-up and stays away until both other disks are lost, it has nothing to tell.

## Cost

Eight bytes of the state in format 5, twelve of each status, and one more write of the state in each site after a start. The time is not measured. A site's numbers stop at 2,097,151, and later runs are not told apart.

## Test

`FormerFolderTest`, `StateFileTest`.
