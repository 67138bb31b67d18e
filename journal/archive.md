# The archive

## The problem

A site's disk took 235 GB a day at the full rate, for ever. Promise 3 has no time window, and the history is the audit trail, so nothing may be deleted.
An action of generated flow leaves 40 to 45 bytes of events and 14 of index.

## What was chosen

**A stub stays in each file's place.** The other way is to list the archive at each start. But then a hung mount stops the start, an unmounted one looks like
lost history, and the files of an earlier life, perhaps from before an override, look like this one's. A stub names its copy by the checksum of its contents.

**Lookups never read the archive themselves.** Four threads serve the lookups that need a disk, new IDs among them, so four old resubmissions on a hung mount would
stop new orders. Instead a missing block is brought back by another thread, or by a peer after half a second, through the repair path that was already there.

| where a block comes back to | why not, or why |
| --- | --- |
| the whole file | 64 MB of writes beside the journal, for one old ID. |
| a cache in memory | A group of megabytes must fit at once, and a peer's blocks need a second path. |
| its old place in the stub | Readers are unchanged, and the archive and a peer are just two sources. |

**A stub is never given up.** The first idea for a damaged copy was to drop the stub and fetch the file as a missing one. With a wrong mount in all three sites,
all three would have dropped theirs. Now the old copy and the stub stay until a new copy has been verified.

**Half of the cap is slack for a spike.** At the default, 2 GB lie between the point at which moving may begin and that at which it must. That is seven minutes
of a shard's peak.

**What a restart needs is never archived.** That is the log since the counter marks were last saved, and saving 58 MB of them takes about 3 s. A cap of 17 MB was
therefore passed, and the least is now 64 MB. One run at that cap still reached 86 MB, with a load average of 100 and an engine restarted halfway. Which of the two caused it is not known.

Zstandard at level 1, in frames of 64 KB, leaves 60 to 70% of the events. They are compact already, and a quarter of the accounts use random UUIDs.

## The index stays

It is a quarter of what a disk took, and it still grows: 48 GB for a day of 3.5 billion actions. Its entries are hashes, so they don't compress.

Once the filter is full, a new UUID is proved new by reading one page of each run. With runs in the archive, new orders would wait for it. A filter on the fast
disk for each old run, at 3 bytes an entry, would cut the growth to a fifth. Its false hits, about one in 20,000 for each run, would need the run's page from the archive, and peers
can't stand in, because each merges its runs differently. That needs a way to ask a peer about an ID, and is not built.

## A rebuild that doesn't depend on age: not built

An emptied replica still copies the whole history, at up to 100 MB/s for each shard, before it counts.

The short cut is to jump to the checkpoint first, since a replica can already run with a history that is behind its state. It is not safe as it stands.

- Such a replica can't match or checkpoint, so its journal grows for as long as the copy takes, which is hours on an old venue.
- If it did match and checkpoint, it would drop the only record that it has of those events. North acks with it, West lags, North is lost: the fills are then nowhere.
- It could win an election, and then admit nothing until it had handed over.

The design that avoids these:

1. Copy the checkpoint, and open the log at the checkpoint's offset, with all before it marked as a gap. `Segments` has gaps already, but they must be cut into files
   and archived as they fill, or they overrun the cap.
2. Match, write history and checkpoint from there. The replica now holds all that it confirms, so its syncs count.
3. Fill the gap in the background, and index it. The index must learn to have a hole at its start without holding up the tail.
4. Until the hole is closed, say so in the heartbeat. Such a replica votes and confirms, but gives its journal to a peer rather than lead, and answers no client.
5. When the gap is filled, compare the digest of its events with the checkpoint's, since an override may have come between.

Meanwhile the old history has two copies, not three, so the rule of one bad disk at a time must last until the gap is filled. Step 4 changes elections, and should be modelled first.
