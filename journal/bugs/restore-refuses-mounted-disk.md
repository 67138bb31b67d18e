# A restore refused a disk that was mounted as the manual says

**Found by** the model tester of recovery.

**How it showed.** With an empty disk at `data/NAME`, it exited with "is there already".

**Cause.** It made a draft beside the target and renamed that, which can't be done to a mount point.

**Fix.** It also takes a folder that is empty but for `lost+found`. The draft is then made inside, and its contents move up once all are verified.

**Cost.** That last step is one rename for each shard. If it is interrupted, the folder has some whole shards and the draft, and must be emptied for another try.

**Test.** `IncrementalBackupTest.aRestoreFillsANewlyMountedDiskButNoFolderInUse`.
