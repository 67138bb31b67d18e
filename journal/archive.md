# The archive

## The problem

A site's disk took 235 GB a day at the full rate, for ever. Promise 3 has no time window, and the history is the audit trail, so nothing may be deleted.
An action of generated flow leaves 40 to 45 bytes of events and 14 of index.

## What was chosen

**A stub stays in each file's place.** The other way is to list the archive at each start. But then a hung mount stops the start, an unmounted one looks like
lost history, and the files of an earlier life, perhaps from before an override, look like this one's. A stub names its copy by the checksum of its contents.

**The lookups' threads never read the archive.** Four threads serve the lookups that need a disk, new IDs among them, so four old resubmissions on a hung mount would
stop new orders. A search that meets an archived block goes on in a thread of its own. After half a second the block counts as damaged, and a peer's copy is put at its old place in the stub.

At first the archive's blocks came back that way too, and each search began again after each. Long ones [never ended](bugs/archived-sweep-never-answered.md). A search now keeps its place.

**A stub is never given up.** The first idea for a damaged copy was to drop the stub and fetch the file as a missing one. With a wrong mount in all three sites,
all three would have dropped theirs. Now the old copy and the stub stay until a new copy has been verified.

**Half of the cap is slack for a spike.** At the default, 2 GB lie between the point at which moving may begin and that at which it must. That is seven minutes
of a shard's peak.

**Archiving doesn't wait for the counter marks.** At first it kept the log since they were last saved, so that a start needed no archive. A million accounts have 58 MB of marks.
Saving them takes 3 s at best, and the indexer does nothing else meanwhile, so at 9 MB/s of events two saves' worth, 54 MB, could not be moved. Under a small cap they were also saved
after each quarter of it, which wrote more than the events did. A cap of 17 MB was missed, and the least was raised to 64 MB. That only hid the cause: at 200,000 actions a second, a replica with that cap held 171 MB in one run and 214 in another.

The marks only spare reads, so they now catch up after a start through the threads that may wait for the archive. And a pressed archiver syncs every 2 MB, not every 0.5. In two runs at that rate on a busy machine, the most was then 51 MB under a cap of 64, and 55 under 68.
So the least is [16 MB again](bugs/least-archive-cap.md).
What can't move is the file being written and the events that have no run yet, which is up to 4.5 eighths of the cap.

Zstandard at level 1, in frames of 64 KB, leaves 60 to 70% of the events. They are compact already, and a quarter of the accounts use random UUIDs.

## The index stays, thinned

It was a quarter of what a disk took: 48 GB for a day of 3.5 billion actions.

Proving a random ID new takes some bits for every old one. So with such IDs, a bounded fast disk and new orders that never wait for the archive exclude each other.

| old runs | fast disk, bytes an action | what it costs, by calculation |
| --- | --- | --- |
| stay | 14 | Nothing else. |
| move whole | bounded | A start can't load the filter without the archive. Past 426 million entries, 1 to 2% of new UUIDs read a page of each run there, and after a day most do. A hung archive holds those orders. |
| move, and their hashes stay | about 3 | Each day of history sends one new UUID in 5,000 to the archive, as now. But peers can't stand in for a hung one, since each merges its runs differently. |
| are thinned to a hash and a 32 KB stretch of the log | about 5 | An old lookup scans that stretch, from the archive or a peer. It needs a second page format. |

Thinning was chosen, since only it changes nothing for new orders or under faults. The fast disk still grows, by about 17 GB a day at the full rate. After 20 million actions the index took 109 to 113 MB.

A first plan kept recent runs out of merges with thin ones. With some caps that strands small runs between large ones for ever, so a merge with any thin source is now thin.

## A rebuild that doesn't depend on age

An emptied replica copied the whole history before it counted: 14 minutes for each day at the full rate.

Jumping to the checkpoint and copying as before is not enough. Such a replica can't match or checkpoint, so its journal grows for hours, and it could win an election and then admit nothing.
So its log now begins at the checkpoint, and the stretch before that is filled from its start, a whole file at a time.
With 20 million actions, on a busy machine, it had fetched those 866 MB 24 s after it counted as a copy.

| danger | what prevents it |
| --- | --- |
| North has the only copy of some events, acks go on with the emptied replica, and North is lost. | It jumps first only when both peers are serving and have matched up to the checkpoint. |
| An old ID looks new. | The filter is unloaded and the index has a hole, so a miss is pending. It doesn't serve anyway. |
| It leads. | It never stands, and its heartbeat says that it is no successor. It still votes and gives its journal. A replica may always fail to stand, so the model is unchanged. |
| An override changes the peers' history meanwhile. | The last file joins the log only if all add up to the checkpoint's digest. |
| The copy overruns the cap. | It waits for the index and for the archive, unless that has failed. |
| A restart takes the stretch for damage, and serves. | Nothing is matched until the file `missing` is durable. |

The path that repairs missing files was not reused: it takes a connection for each page, and makes one file of a gap of any length.

Until the stretch is filled the old history has two copies, so the rule of one bad disk at a time lasts until the replica serves.

## Moving a file

Archiving writes a copy, reads it back, renames and syncs it, and only then puts a stub in the file's place. After a crash it begins again.
