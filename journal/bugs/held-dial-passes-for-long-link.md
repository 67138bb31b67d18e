# A replica could take 3.8 s to replace a dead link, just after a cut

## Found by

The simulator, in binary seed 1323 of 5aa3925b.

## How it showed

A cut between North and West ended, and West's machine rebooted before North had had a word on the new link. North heard West 3.2 s later for one shard, and later still for another. With South away, acks waited for that.

## Cause

Until a status has come, the time that the dial took [stands for the round trip](../slow-links.md), and a longer way is allowed a longer silence. This dial had waited out the cut.

## Fix

While a link has brought nothing for the usual 8 takeover timeouts, its replica dials again beside it. The first status ends those dials, and one that opens sooner replaces the link.
A shorter allowance would have ended every link over a way that really is long.

## Cost

On a way whose round trip is over a second, a few more dials for each link.

## Test

`HeldDialTest`, and the mutant `aLinkThatHasBroughtNothingGetsARival`.
