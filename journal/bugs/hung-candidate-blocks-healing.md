# A candidate with a hung disk kept the other two from electing anybody

## Found by

A model tester, on real processes.

## How it showed

North's disk hung, and South rebooted under a [pledge](../pledges.md) to West. West didn't hear North for under a second, so North asked for an epoch first. No ack came until North's engine was killed.

## Cause

A candidate gave up for its slow disk only if both peers were sound, and South was recovering. West doesn't stand while it hears a candidate.

## Fix

A replica whose disk [counts as lost](hung-disk-gets-no-pledge.md) stands in no election, and gives up one that it is in, while it hears a sound peer that can lead. With no such peer it still stands, since its disk may only be slow.

## Cost

None is known.

## Test

`HungDiskTest.itDoesNotHoldUpAHealingByAskingForAnEpochFirst`.
