# Not reproduced: a crash in an emptied replica's jump stalls for 0.5 s

## Found by

Reading. We found no record of what it was that stalled.

## How it showed

It didn't. In the simulator, an emptied South lost power as its copy began, and at seven moments from 0 to 50 ms after its jump. North's longest gap in acks was 70 or 71 ms each time, which is the round trip to West.

After a cut in the first 0.3 ms, South set its checkpoint aside and copied it again. It jumped 0.35 s after its restart, and that may be the stall that was meant.
Real processes, and a second fault in that time, were not tried.

## Cause

A checkpoint was installed before the journal and history that lead to it were durable. After a crash between the two it was not trusted.

## Fix

The missing stretch is now [recorded before the checkpoint is installed](../rebuild.md#jumping-first), so no crash leaves a checkpoint that nothing leads to.

## Cost

The jump waits for two more syncs.

## Test

`BackfillTest.aPowerCutInTheJumpStopsNoAckAndKeepsTheCheckpoint`.
