# Not reproduced: a crash in an emptied replica's jump stalls for 0.5 s

## Found by

Reading. We found no record of what it was that stalled.

## How it showed

It didn't. In the simulator, an emptied South lost power as its copy began, and at seven moments from 0 to 50 ms after its jump. North's longest gap in acks was 70 or 71 ms each time, which is the round trip to West.

After a cut in the first 0.3 ms, South set its checkpoint aside and copied it again. It jumped 0.35 s after its restart, and that may be the stall that was meant.
Real processes, and a second fault in that time, were not tried.

## Cause

A checkpoint is installed before the journal and history that lead to it are durable. After a crash between the two it is not trusted.

## Fix

None. The second copy only prolongs the time in which the shard has two copies.

## Cost

None, since nothing was changed.

## Test

`BackfillTest.aPowerCutInTheJumpStopsNoAckAndItJumpsAgainAtOnce`, which passes.
