# A start on an older folder wrote over the latest one's last entries

**Found by** a model, as a lead. A model developer reproduced it.

**How it showed.** In a test of the journal, a start was made on an older copy of a shard's folder. The latest folder was then brought back with no witness, as after a reboot, and passed for whole without its last synced batch. A folder that had stood in before, such as one under a mount point, did the same.
On real processes only the halt was shown, which follows once the whole log has been reused.

**Cause.** A start [kept the log](log-on-device-unseen.md) only if a folder had no state at all.

**Fix.** It keeps the log whenever its folder is not the one that [last used it](returned-folders-stay-halted.md), or is no longer whole. Further starts of an incomplete folder keep no more copies.

A snapshot of the folder's device has the same stamp, so it keeps the log only if the start finds that it lacks something.

**Cost.** A start on a damaged or moved folder now leaves a copy of 16 MB too, and needs the room for it.

**Test.** `LossTest.itFindsItsLastBatchAfterAStartOnAnOlderCopy`, and the two cases after it.
