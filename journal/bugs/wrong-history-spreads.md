# A wrong block of events could pass from one replica to another

## Found by

Reading, by a model that reviewed the code.

## How it showed

In the simulator, South repaired a damaged block with an intact but wrong one from North, and West jumped to a checkpoint over a wrong block. A history that was ahead of its journal kept its events, unless an era began just there.

## Cause

A block's checksum shows only that it is intact. Blocks that were made or copied again were dropped without a comparison, but for the first of an era.

## Fix

- `HistoryCheck` compares every block that is made or copied again with the stored one. It replaces `EraGuard`. Until it is done the replica answers nobody, and passes only compared blocks to peers.
- A repair of events that the replicas' digests may not yet have covered asks both peers, and takes only what both have. If one can't answer, the other's word is taken.
- A copy ends when an override begins a new incarnation, and a peer of an earlier one is no source. A checkpoint that was installed in that very moment raises the alarm, which has no test.

A history that ends before its own checkpoint took [a second fix](lost-history-end-trusts-one-peer.md).

## Cost

A start reads the history since its checkpoint once more. A repair of the latest events takes a call to the farther peer. No cost in speed was measured.

## Test

`DivergenceTest`, `StaleHistoryTest`, `CheckpointCopyTest.eventsOfALeftOutPeerThatArriveInTheNewEraAreNotTaken`.
