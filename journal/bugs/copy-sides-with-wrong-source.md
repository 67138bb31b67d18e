# A wrong replica and its copy outvoted the right one

**Found by** reading, by the model that fixed [a copy that settled a dispute](copy-settles-a-dispute.md). It has shown only in the simulator, since it takes bad memory.

**How it showed.** South's state went wrong, and an emptied West copied its checkpoint before the next comparison. North then differed from both, and stopped for good. The two wrong ones went on.

**Cause.** Each digest counted as an opinion, though a copy only repeats its source's.

**Fix.** A replica stores whose checkpoint it took, and tells its peers. Until the third has agreed with it, or the source has differed from it, the two are *twins* with one opinion.

- Twins against the third are a dispute, so all three stop and none is condemned.
- A twin's agreement ends no dispute, and a copy neither leads nor answers while its peers' dispute stands.
- Two disputed twins may still be copied, so emptying the third settles it. So does emptying both, with an override.

Comparing the checkpoint with the third before the jump was the other way. It does nothing while the third is away.

**Cost.** If the third is the wrong one, the shard now waits for an operator. That takes a fault between a copy and its first comparison.
One byte of each status, and two bits of the state from level 7. Before that level, or if it crashes before that write, a copy forgets its source in a restart.

**Test.** `DivergenceTest.aWrongReplicaAndItsCopyDoNotOutvoteTheRightOne`, which failed before, and the two cases after it.
