# A shard was handed to a replica whose data disk was slow

## Found by

A model tester, on real processes.

## How it showed

North had a device for the journal, and its data disk took 0.9 s for a sync. South handed the shard home again and again. North couldn't sync its promise in time, and each try stopped acks for 0.6 s.

## Cause

A replica told its peers only how long batches waited, and the journal's device kept that short.

## Fix

While the data disk's last or present write is slow, the replica says that no shard should come home to it, as one that is warming up does.

We left the wait that elections go by as it is. A large write of segments would raise it under load, and that was not measured.

## Cost

A shard comes home a little later after a long write to the data disk.

## Test

`SlowDataDiskTest`.
