# An engine healed by a seal that its namesake had since broken

## Found by

A model tester, on real processes, before any release had it. [Pledges](../pledges.md) has the terms.

## How it showed

1. With West away, North pledges to South. North reboots, has the pledge sealed, and freezes.
2. That engine is started on a second machine, has the pledge sealed too, and heals. South is cut off before it lets go.
3. The keeper breaks the pledge for the second engine, which acks with West.
4. The first thaws and heals from South. Both pairs ack the same sequence numbers.

## Cause

The keeper broke a pledge for the last life that had it sealed, as if that life had ended the earlier ones. But a life keeps its seal for good.
The model had every former engine stop when it heard of its namesake. One that still recovers takes a later run number instead.

The tester also read a second way to a seal. A keeper refuses a break by answering *sealed*. If the replica had meanwhile begun a new life and asked for a seal, it took that late answer for one, which the keeper had never noted.

## Fix

- A keeper breaks a pledge only if no life but the asker's has ever had it sealed. It seals none that it has broken.
- A replica counts the answers that are due when its question changes, and takes no ruling from them.

We could instead have had an outrun life ask again. That needs each earlier life to hear of the later one in time, and this rule needs nothing of them.

## Cost

An engine that starts twice to heal can be freed only by its holder. If that is lost within a trip of the healing, the shard halts until it is back, or until `resume`. No format or message changed.

## What remains

[A recall took back no seal](recall-takes-back-no-seal.md).

## Test

`NamesakeTest.aPledgeThatMayYetHealOneEngineIsNotBrokenForItsNamesake`, `RulingsTest`, `KeeperLinksTest`, and the model's `without=sole-heir`.
