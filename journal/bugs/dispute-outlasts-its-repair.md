# After a dispute was settled, the right replica stayed `recovering`

**Found by** the model tester of [the fix for twins](copy-sides-with-wrong-source.md), in a drill of the manual's steps.

**How it showed.** The wrong pair had been emptied and the shard resumed, but the one right replica answered nobody until 16,384 more positions had passed. So did a right pair after the third was emptied. On a quiet shard that never ended.

**Cause.** A dispute ends when a peer's digest agrees, and digests were made only at those positions.

**Fix.** Replicas also compare the digest that follows each epoch's start record. Every such repair ends in a new epoch. These digests can only show agreement, since two epochs may start at one position.

Clearing the dispute in the override would have missed the second case, and could clear a replica that nobody agrees with.

**Cost.** Eight bytes of each status. A replica of 0.3.0 sends none.

**Tests.** `DivergenceTest.aWrongReplicaAndItsCopyDoNotOutvoteTheRightOne` and `ifTheThirdWasWrongThenEmptyingItSettlesThat`.
