# Restarts and rebuilds at any age

## The problem

After a year a shard has 315 billion IDs, 10 TB of events in 150,000 files, and 2.3 TB of index. Reading the code showed six steps that grew with that. The times are calculated.

| step | after a year |
| --- | --- |
| An emptied replica beside one peer copied all events before it counted, even under an override. | 28 hours with no acks; 3 days from West |
| One on an old backup, or long away, copied all that it lacked. | up to the same |
| One that had lost only its checkpoint compared its whole log with a peer's. | 28 hours |
| A lost bottom slice or ranges file was made again from the whole log, and matching waited behind the slice. | over 50 hours |
| An emptied replica indexed and merged every ID anew. | about 90 TB of writes |
| A start opened each archived file's stub twice, and put each into an array by copying it. | 300,000 opens, and 90 GB of copying |

## Jumping first

The choices here and in the next two sections were settled by reasoning, and only the winner was built.

| option | verdict |
| --- | --- |
| Always jump first, and only withhold the count until the peers have the events. | The simplest. But if the source then dies while the third site lags, the best journal has a hole under it that nobody can fill. |
| With one peer, copy nothing until the operator speaks. | The old events would get no second copy meanwhile, and a young venue would halt where it now recovers. |
| **Copy as before, and skip the rest as soon as that is allowed.** | Chosen. |

A stand-in starts before the operator's command, so it has events by then. That is why a history that is not empty can skip, which also serves old backups and long absences.
A stretch of under 2 GB is still copied first, except under an override: a skip unloads the filter, and proves the replica's own events only at the end.

What the peers hold is now read from replication's heartbeats, where two more links used to watch it. The first version counted West as away while its link was still being dialled, and so never jumped in a small test.
The missing stretch is recorded before the checkpoint is installed. In the other order, a crash between the two would cost a sound replica its only checkpoint.

**Not built: serving before the older events are there.** The plan was to send the ranges with the checkpoint, and ask a peer about other IDs. But a peer that can answer can also lead, and gateways already follow any serving replica.
It would help only while both peers lack the past, and would put a remote miss among the things that can make a second order. So a replica that lacks events answers nobody, and if its only whole peer is away, the shard waits.

## The index from a peer

Slices are sorted by a hash with a secret seed, and each folder drew its own.

| option | verdict |
| --- | --- |
| Parity pages in each slice. | Mends a bad page, but not a lost file or an empty disk. |
| Journal one seed. | The history opens before the journal is replayed, and every tool would have to hide the entry. |
| Copy the peer's whole index with its seed. | 2.3 TB for one bad page. |
| **A backup without slices takes its primary's seed.** | Chosen. It happens in a new or upgraded venue's first second, when there is next to nothing to hash again. |

Replicas end their generations at different offsets, so a peer's slice may overlap the one before it. `Levels` needed one changed comparison for that.
The rebuild from the log is not stopped. The two race, and whichever reaches further stands, so no state says which is in charge.
A peer's ranges overwrite the pools in place, under their version words, since a second set would take 290 MB. The price of it all is that a slice which bad memory made wrong, with good checksums, [could spread](bugs/wrong-index-slice-spreads.md). So nothing is used until the other peer has borne it out.

## Stubs

One growing list would be a single file whose loss costs the whole log, and that every backup must copy. Lists of 256 stubs never change, and a year has 600. The latest stubs stay files, so archiving is still one rename.
A start still reads each slice's header: 8,000 for a shard after a year.

## Sharing the disk

- Slices are read with direct I/O. Young runs stay in the page cache, since only the filter's hits read them. Java 17 throws when it frees the aligned memory that it borrows for a heap buffer, so headers go through a buffer of ours.
- With 32 readers, 100 cancels missed their 20 ms in `AgedShardTest` once other changes had moved its dice. There are now up to 64.
- A marked resubmission can't be rejected unseen, so it waited for the gateway's 1.5 s, and new orders behind it weren't shed. The replica now says that it has given up. The limit of 10 ms would turn
  any large recovery into `Unknown`s, so theirs is 50 ms, once the queue has stood for a second.
- A flat cap on a firm's held attempts starved the firm's own quiet session, as an existing test showed. The cap now lowers each session's allowance instead.

## What was measured

Each figure is from one run.

### Deep books

`halyard scenario rebuild --seconds 3`, on an idle machine of 32 cores: 10.2 million resting orders in four shards, at 400,000 actions a second. `check` passed.

| | measured | target |
| --- | --- | --- |
| an emptied engine counts | 16.6 s | 60 |
| it could lead | 26.2 s | 30 |
| all nodes restart, until every replica could lead | 20.5 s | 30 |
| p99 during the rebuild | 141 ms | 80, missed |
| rejected during it | 0.031% | 0.01, missed |

### A scaled venue

`halyard scenario aged --actions 32000000 --id-memory-mb 32`, on the same machine. A generation is then under 2 million IDs, so a shard has about five, as after a day. Some 60 accounts share each set of ranges.

**The first run collapsed.** It aged and took the ordered spike with no reject. But once North was lost, acks fell from 400,000 a second to 11,000 and stayed there, and a resubmitted ID got no answer in 30 s.
The run kept no logs, so the cause is inferred. Orders that a takeover rejects come back late, below their stem's mark. Each load's prefix is random, so it lay inside the joined ranges, and each late counter took two reads. The disk's rejects then made more of them late.
`AgedIndexTest` showed just that: 1,978 of 2,000 late counters went to disk. A copy of the stems' marks for each period, 1.5 MB in all, brought it under 40. That build also lacked the shedding of resubmissions.

With both fixes it did not collapse, and `check` passed. The host was busy this time (the cores waited 93 s in all), so even the new venue was slow.
The scenario still **failed**: 219 rows had no final answer. The likely source is `Unknown`s in the spike with random IDs, whose clients don't retry; that was not traced.

| | measured | target |
| --- | --- | --- |
| ordered IDs' p99, new and aged | 84 and 75 ms | within 10% |
| rejected while it aged, with 2% of accounts on random IDs | 0.9% | |
| a quarter on random IDs: disk lookups a second; rejected | 31,300; 7.2% | |
| then, open orders' cancels' p99 | 149 ms | 20, missed |
| then, rejects' p99 | 1,024 ms | quick, missed |
| without North: ack gap; p99; rejected after the takeover | 161 ms; 146 ms; none | |
| the oldest 1,000 IDs, then and after a rebuild | all got their first outcomes | |

The slow rejects may be cancels of ended orders, which are never shed and wait their whole second behind their firm's orders.

Two runs with one shard were on a machine that was shared with builds, at load averages of 50 to over 100. The second had both fixes, and was starved from its first second.

| | 60,000 a second, 16 MB | 100,000 a second, 32 MB |
| --- | --- | --- |
| ordered IDs' p99, new and aged, ms | 13.9, 12.1 | 1,098, 926 |
| with random IDs: open orders' cancels' p99, ms | 41 | 23 |
| with random IDs: rejected | 0 | 72% |
| without North: ack gap, ms; rejected | 177; 0 | 170; 30% |
| of the oldest 1,000 IDs, first outcomes then and after a rebuild | all | all |
| `check` | passed | 4,625 answers took over 2 s; none was wrong |

### A real index and a computed past

`AgeBenchmark` with 830 MB, on that shared machine at a load average of over 100, and partly at the same time. So trust the counts more than the times. Every read of the index was, or paid for, a direct read.

| | real, 1.5 billion IDs (2 days) | computed, a trillion (3 years) |
| --- | --- | --- |
| index | 12.1 GB; 54 bytes written for each ID | 7.3 TB |
| opening it | 0.4 s | 10.6 s, with 480,000 archived files and 16,000 slices |
| until it could lead | 16.5 s | 10.7 s, with no filter to load |
| reads for an ID in order | 0 | 0 |
| reads for a random ID | 1.76 | 2.00 |
| random IDs a second | 19,600 | 13,700 |
| their reads, as a share of the bare disk's | 52 to 75% | 53 to 59% |

## Not done

- The scaled venue at full size, with logs, on a quiet host.
- 80% of the disk's rate is still not shown, and neither are cancels under 20 ms past that rate on real processes.
- Slices are opened one after the other, which adds up to 3 s to a start for each year.
- A replica that already lacks a stretch can't skip a second, and one that restarts in mid-copy first compares what it had copied.
- One peer under an override was not timed with 10 million orders.
