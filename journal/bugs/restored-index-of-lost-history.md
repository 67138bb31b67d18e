# A restored venue made second orders, because its index was a lost history's

**Found by** the model tester of the history.

**How it showed.** A backup was taken under load and restored. The venue traded on, and an increment was made after that backup and restored too. It verified, and 20 of 20 acked IDs then made second orders.

**Cause.** A backup copied the index last, so that reached past its events. The increment inherited those files, though the restored history had other events at the same offsets. A start takes any index file that ends within its log.

**Fix.** An index file is saved or restored only if it ends within the verified prefix of the backup that saved it (`VerifiedPrefix.trimIndexOf`). That prefix is just what each later backup proves its history to begin with.
`Restore` reads it from that backup's manifest, so the chains of 0.3.0 are safe too. `indexSavedAt` is no such bound, since a cut can fall before it.

A folder that 0.3.0 has already restored has the wrong files inside its own prefix, and so have its backups. So the verifier also looks up a sample of the log's IDs in the index, most densely where an era begins (`IndexSpotCheck`).
On a miss, `verify` exits with 3, and a restore leaves the whole index out. A sample is no proof, and it doesn't cover `ranges`, so the changelog also has such folders rebuild their index.

**Cost.** A restored replica indexes the events since the start of any run that crossed the checkpoint. If `ranges` was saved after the checkpoint, it is made again from the whole log, or taken from a peer. No format changed.

**Test.** `IncrementalBackupTest.aReleasedChainThatCrossesARestoreLeavesTheLostHistorysIndexBehind`, and the tests before and after it.
