# Partly open: a slice that bad memory made wrong was copied to a peer

**Found by** reading, by the model that let replicas [copy the index](../rebuild.md#the-index-from-a-peer). It has shown only in the simulator.

**How it showed.** One of South's slices had wrong hashes under good checksums. North lost its own, and took South's. Both would then have taken a used ID for a new one.

**Cause.** A copy was checked only against its own checksums. Replicas cut their files at different offsets, so the bytes can't be compared.

**Fix.** From level 7 the other peer is asked for an `IndexDigest` of the same hashes and stretches, which doesn't depend on the cuts. If that differs from the slice's or table's, the replica says so, takes no more of either, and indexes its log.

**What remains.** The source's word is still taken in three cases.

| case | what was weighed |
| --- | --- |
| The other peer is away, or lacks that part too. | Only the log could then tell, and reading a year's takes over 50 hours. After `recover`, no stand-in could lead for that long. |
| The ranges. | Each replica saves them at another offset, and none can go back to an earlier one. |
| Up to 32 KB of log at each end of a file. | A thin entry doesn't say on which side of a cut it lies. |

Nothing finds the wrong slice on the replica that made it, either.

**Cost.** Both replicas read the slice's entries once more for each copy. The time is not measured.

**Test.** `IndexCopyTest.aSliceThatBadMemoryMadeWrongIsNotTaken`. `norIsItWhileTheThirdReplicaIsAway` is expected to fail.
