# A frozen engine could heal from a former holder, after its namesake had met a new tenant

## Found by

Reading, after [the old seal](old-seal-heals-namesake.md), and before any release had it. It was then shown in the simulator. [Pledges](../pledges.md) has the terms.

## How it showed

1. With South away, West reboots, has its pledge to North sealed, and freezes.
2. That engine is started on a second machine, has the pledge sealed too, and heals. North is cut off before it lets go, and runs on.
3. The second West reboots, and North is replaced. The keeper ends its term, so those two and South go on.
4. The first West thaws and heals from the former North. Both groups have a primary.

We had guessed that it takes an old folder and an empty one at once. That was wrong: those halt the shard, with a seal or without. One bad disk at a time is enough.

## Cause

A bound replica has its pledge broken, which the keeper refuses if another life has a seal. A rebooted one has forgotten its life, so it only had the keeper end its term. That takes back no seal.

## Fix

It now has the pledge broken too, as *any one life*. The keeper refuses if two lives have had it sealed. A single seal is that of this folder's last life, or the folder is outdated, and then two disks are bad at once.

| other ways | why not |
| --- | --- |
| Refuse after any seal. | A reboot while healing, and then a new disk for the holder, would halt the shard with no namesake about. |
| The folder stores the lives that asked for a seal. | It is exact, but changes the format, and a seal would wait for a sync. |

## Cost

If an engine started twice to heal and its holder then gets a new disk, the shard halts until `resume`, as its note says. No format changed.

## What remains

`resume` must end that halt, so it takes the operator's word that West has only one engine. With a single seal, an outdated folder beside a new tenant is one of the pairs of bad disks that go unnoticed.

## Test

`NamesakeTest.norIsItRecalledForTheNamesakesNextLife`, `RulingsTest`, and the mutant `aRecallHeedsANamesakesSeal`. The model has one former engine at a time, and so lacks this.
