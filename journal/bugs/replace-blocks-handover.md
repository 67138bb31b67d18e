# After `site replace`, the old site's shards couldn't be handed over, halted or seen

**Found by** a model tester.

**How it showed.** The manual's next step, `handover`, said that there was no primary. `status` said that a shard took no orders, while it acked them.

**Cause.** The new venue file leads to the new machines, and the old ones were still primaries.

**Fix.** The command hands those shards to the nearest site before it writes. Where backups follow a primary that `status` can't reach, it says that.

**Cost.** The command no longer changes only files. It exits with 5 if it fails after a handover. An old primary that it can't reach is still ended by a takeover.

**Test.** `DeploymentTest` runs `status` after the replacement. `ShardStateTest.aPrimaryThatOnlyItsBackupsHearIsOutOfReachAndNotGone`.
