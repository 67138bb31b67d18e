# The command that a failed `end-of-day` printed lacked the venue

## Found by

A model that read the code, and then the model tester of the operator's tools.

## How it showed

Run as printed, it looked for the default local cluster.

## Cause

It had only the shards.

## Fix

It names the venue file by its whole path, quoted for a shell if need be.

## Cost

None.

## Test

`OperatorCommandsTest.theShardsInReachObeyThoughAnotherIsDown`.
