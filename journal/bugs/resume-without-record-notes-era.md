# Refuted: `resume` without `eras/` notes no era

## Found by

Reading, by a model that reviewed [the record of eras](restore-repeats-an-era.md).

## How it showed

It did not. With no record and no `--era`, the command notes nothing before it asks the replicas, which suggested that a later restore could use that era again.

## Why it holds

It notes the era as soon as the shard has a primary. If it fails or is killed before that, the shard still has no record, so a later restore is refused until the operator gives `--era`. A note made sooner would be worse: after a refusal by an emptied replica, the next try would take it for the whole record.

What remains is a second `eras/` elsewhere, which is then out of date. The disks that could show that are gone, by the premise of a restore.

## Test

`AfterResumeTest.theEraHasBeenNoted`, which fails without the later note, and `OverrideTest.anEmptiedReplicaWantsToBeToldTheEra`.
