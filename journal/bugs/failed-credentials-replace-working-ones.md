# A `credentials` that failed had replaced working files

## Found by

The model tester of the operator's tools.

## How it showed

After the command had failed, a node's `.pem` was no longer the one that the venue file lists, so the node could not start.

## Cause

Each member's file is written before the venue file. [One way to fail](tabs-stop-key-revoke.md) in between had been removed, but a later member's file or the venue file could still be unwritable.

## Fix

If the edit fails and the venue file is as it was, the replaced files are put back, under the same lock. A command that is killed in between, or can't write at all any more, can't do that. Running it again mends this.

## Cost

None.

## Test

`SecretsTest.credentialsThatCannotAllBeWrittenReplaceNone`.
