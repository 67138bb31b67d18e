# The journal was trimmed on the word of a checkpoint that nobody had loaded

**Found by** reading, by a model.

**How it showed.** Never on real processes. In a test that spoils each new checkpoint in all sites, the shard could not restart.

**Cause.** The loader's checks ran only at a start or a copy. A state that could be written and not read would have replaced all three checkpoints.

**Fix.** Each new checkpoint is read back by the start's own loader before it takes the last one's place (`CheckpointFile.tryToLoad`). If that fails, the replica logs why, keeps the last one and the journal since, and tries again when the next is due.

A whole second set of books would not fit the memory budget. So the trial takes each order, position and session out again once it is loaded, and keeps only its part of the hash. It therefore doesn't show whether all of them fit in memory together.

**Cost.** The checkpoints' thread reads and decodes each file once, which was not measured. While trials fail, the journal grows and a start takes longer. Only the log tells of that.

**Test.** `UnloadableCheckpointTest`.
