# A folder that its replica had left passed for the current one

Also known as copy-from-before-upgrade-passes.

## Found by

A model tester of the storage fixes.

## How it showed

North was moved to a larger disk, and later came back on the original, beside an empty South. All three served, and twenty acked orders were gone with no halt. A copy from before the upgrade to format 5 did the same.

## Cause

The [stamp](known-01-old-copy.md) tells a copy from its original. But a move makes the original the old one, and an earlier format has no stamp. Nothing in such a folder shows its age.

## Fix

The peers remember it (`Runs`). Each start takes the next number, and announces it once it is on disk. All three store the highest that they have heard of each site, and pass them on. A recovering folder with a lower number is incomplete, to itself and to any peer that knows, so no election outruns the news. Earlier formats count as 0.

The first fix took the number only after the recovery. A third replica that had gone by then had nothing to tell, and the simulator lost final entries that way, after a catch-up and after an election.
Now a start takes its number when it finds a primary to copy, or stands for election. It counts only once both peers have stored that. They may then go away, however long the catch-up takes.

| when to take the number | verdict |
| --- | --- |
| At every start | A disk that is tried during a halt would disown the one that can end it. |
| After the catch-up, waiting for both peers | A site that is lost during hours of copying would halt the shard. |
| **As the recovery begins** | Chosen. Both peers must be there then anyway. |

## Cost

- A start without a witness waits for one more round trip to West and a sync in each site, about 70 ms. A peer with a hung disk holds it up as one that is away does.
- A disk that is being replaced no longer ends a halt once its successor has begun to catch up. That takes `resume`.
- Eight bytes of the state, and sixteen of each status. A peer of 0.3.0 says only that it has heard the number, just before it writes it.
- A site's numbers stop at 2,097,151, and later runs are not told apart.

## Test

`FormerFolderTest`, whose two cases `...AsWestWent` lost final entries before, and `StateFileTest`.
