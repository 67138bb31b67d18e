# A `resume` from a stale venue file accepted a former tenant

## Found by

Reading, when [seats](../seats.md) were built.

## How it showed

North is replaced, and the former engine runs on. West then loses its disk and starts on the old file, while South and the new North are away. An operator with the old file resumes West and the former North, and the new tenant's acks are lost.

## Cause

None of the three knew of the new tenant.

## Fix

West's gateways do, from their own files or from West's last life. They now say so in each answer as [keepers](../pledges.md), and the replica refuses the override.

If they too have restarted on the old file, nothing within reach knows of the replacement, and no rule can tell.

## Cost

One byte in a keeper's answer. After a replacement that was called off, the gateways that heard of it must be restarted before a `resume`.

## Test

`NamesakeTest.aResumeFromAStaleFileIsRefusedIfAGatewayKnowsOfTheNewTenant`.
