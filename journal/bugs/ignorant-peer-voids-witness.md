# A peer that had rebooted voided another's witness

## Found by

A model tester of replication.

## How it showed

North crashed just after South had lost power. It erased its good witness, and its shards halted though West could confirm it.

## Cause

The first peer to answer decided, and "I know of no life" counted as "you have run elsewhere".

## Fix

A claim is given up only if a peer names another life, if both know of none, or on `resume`. The log says so. A replica whose only peer knows of none says that the shard is halted.

## Cost

None.

## Test

`WitnessTest.aPeerThatHasLostItsOwnWitnessDoesNotVoidIt` and `aClaimThatTheOnlyPeerKnowsNothingOfHaltsUntilAnOperatorResumes`, in the simulator.
