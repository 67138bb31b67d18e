# An old copy of a folder passed for the current one

## Found by

It was a known limit. A model tester of storage showed it.

## How it showed

North came back on a `cp -a` copy and South on an empty disk. Twenty acked orders vanished with no halt.

## Cause

A folder's contents can't show that a later version of it existed. A witness that did show it was only erased.

## Fix

An empty file, the stamp, ties a folder to the file system. The state names its birth time, which no copy keeps. Its name follows the state's write count, which exposes a copy written over the same files. A copy is incomplete, and so is a folder that lacks what a live witness names. An operator can vouch for a copy with a file called `moved`. Old folders that are no copies took [a second fix](former-folder-passes-for-current.md).

The inode alone would not do, since ext4 gives a deleted file's to the next. We use it only where births aren't kept. The change time would call a `chown` a copy. Java 17's creation time may be that of the last write, so we ask Linux.

**A snapshot of the device from the last run can't be caught after a reboot.** Take two runs. In one, North and South ack an order while West is cut off; then North is rolled back to a snapshot, and South is emptied. In the other, North loses power at the moment of the snapshot, no order comes, and South is emptied. Every bit that the three replicas hold is the same in both. So halting in the first means halting after any power cut beside one empty disk, which the shard is promised to survive.

That proof holds only if nothing else remembers the ack. The gateway that passed it on does while it runs, and so does the client. A replica asks neither, and waiting for them would halt the shard whenever North's gateways had lost power with it.
Asking without waiting would catch some such rollbacks, and was not built.

## Cost

Format 5, and a rename each second. Moving two sites' folders to other disks at once halts their shards, unless they are marked `moved`.

## Test

`LossTest`, `FileIdentityTest`, `RestartTest.anOldCopyBesideAnEmptyDiskHalts`.
