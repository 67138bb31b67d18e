# `verify` called a backfilling replica damaged

## Found by

A model tester, once.

## How it showed

A sound replica that was still fetching its older events got DAMAGED and exit status 3.

## Cause

The stretch that was still to come was reported as a finding, like damage.

## Fix

Every `journal` command that meets that stretch says so and exits with 4, as for a folder that is behind. `verify` still checks the rest, and real
damage still gives 3.

## Cost

None.

## Test

`BackupTest.anEmptiedReplicaThatIsStillFetchingIsNeitherDamagedNorFitForABackup`.
