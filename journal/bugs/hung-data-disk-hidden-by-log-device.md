# With a device for the journal, a hung data disk looked well

**Found by** the model tester of replicas.

**How it showed.** 30 s after its data disk had hung, South was ready, and led a shard. Once North was stopped it could not sync a promise, and acks stopped.

**Cause.** [The watch for a hung disk](hung-backup-disk-looks-well.md) went by the synced offset. Either device keeps that moving without the other.

**Fix.** Each device's writes are watched apart (`DeviceWatch`). One that lasts 2 s makes the replica `stuck` and unfit, so it hands over, and is not chosen while a peer can lead.

**Cost.** None.

**Test.** `StuckDiskTest`, for each site and each device, in a quiet shard and a trading one.
