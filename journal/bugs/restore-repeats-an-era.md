# A restore or `resume` without `eras/` repeated an era

## Found by

It was a known limit (K3).

## How it showed

An emptied replica accepted an override from an operator with no record, and took the era after the restored disk's. An earlier restore may have used that one, so a void cursor could pass.

## Cause

A missing `eras/` was read as "never resumed".

## Fix

A new venue gets a record of era 0 for each shard. Without a shard's record, `resume` leaves the era to the replicas, and one with an incomplete folder refuses until the operator gives `--era`. Two complete folders need no record, since one of any two took part in the last override.

An `eras/` that is itself out of date can't be noticed, since the disks that knew better are gone.

## Cost

A venue made by an earlier release needs `--era` at its first restore.

## Test

`OverrideTest.anEmptiedReplicaWantsToBeToldTheEra`, `SecondResumeTest`.
