# An engine that was seeded from another site's backup couldn't be verified or backed up

**Found by** a model tester.

**How it showed.** North had two engines and West one. Each new engine in North got West's backup, and `journal verify` and `journal backup` then exited with 4. North's two backups couldn't seed West's engine at all.

**Cause.** A restore placed all of the backup's shards, and only in an empty folder. A shard that its engine doesn't run is stale.

**Fix.** With `--as`, a folder that is named for one of that site's engines gets only that engine's shards, and may hold others from an earlier restore.

**Cost.** It goes by the venue file in the backup, and names each shard that it leaves out. If shards have moved since, restore to a folder of another name, and move the right `shard-N` folders.

**Test.** `SeededEngineTest`.
