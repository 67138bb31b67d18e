# Engines checked the first seed against the file that they started with

## Found by

The model tester of deployment and upgrades.

## How it showed

A tick was corrected before any gateway ran. The engines read the change, and still took a seed with the old tick, for good.

## Cause

`SeedCheck` kept the venue of the start.

## Fix

The engine passes each change of the file to its replicas' `SeedCheck`. That also logs when the changed file contradicts the journal, and so would
stop the next start. The rest of such a file is still obeyed, since it may revoke credentials.

## Cost

None.

## Test

`SeedCheckTest.aFirstSeedIsHeldAgainstTheFileAsItIsNow`.
