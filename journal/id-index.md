# The ID index

## The problem

Every action needs one or two ID lookups on the ack path, against every ID that the shard has ever seen: 3.5 billion
in a day. Nearly all of them miss. The loop's thread may not block or pause, memory has a cap, and the index shares a
disk of about 300 MB/s with twelve journals whose sync time is the product's main figure.

All timings here are from a shared machine with a load average of 15 to 57 on 32 vCPUs. Byte counts don't depend on
that. Compare times only within a table.

## Sorted runs or RocksDB

Commit `19d769c` has both behind one interface, with `IndexContest` to time them. Each took the same 45 sorted
batches (44 million IDs), with 24 filter bits an ID. RocksDB 11.8.1 got each batch as one bulk-loaded file, without
compression, and answered new IDs through `keyMayExist`, which doesn't touch the disk. The three ran at the same time.
Each cell is counters, then UUIDs. The tail's tables and the counter marks would be the same for both, and were left out.

| design | a new ID, ns | of those to disk | an old ID, µs | CPU to load an ID, ns | bytes written an ID | bytes kept |
| --- | --- | --- | --- | --- | --- | --- |
| **sorted runs, one filter** | 429, 522 | 0.008%, 0.008% | 14, 20 | 232, 199 | 25, 25 | 13.4 |
| RocksDB, universal compaction | 3,202, 1,594 | 0.012%, 0.005% | 28, 20 | 1,289, 1,298 | 63, 66 | 25 |
| RocksDB, level compaction | 1,804, 1,576 | 0.006%, 0.007% | 14, 18 | 1,719, 1,356 | 83, 71 | 25 |

The runs win on all that the ack path and the journals feel, and tie on old IDs. They also run in the simulator, which
a native library with its own threads and files can't. RocksDB got little tuning, and its keys were hashes, so counters
and UUIDs look alike to it. Keyed by the whole ID it might do better on counters; that wasn't tried.

## Choices within the runs

These were settled by reasoning, and only the chosen side was built.

- **One filter, not one for each run.** Ten bits an ID give 1% false hits for each filter, and there are 10 to 20 runs.
  That would send a tenth of new UUIDs to disk, at a cache miss for each run. One filter grows by splitting a range of
  hashes at a time, rebuilt from the runs. It isn't stored, so it costs no writes and can't be damaged on disk. The price
  is loading it at each start: 2.5 s for 36 million IDs and 8.4 s for 120 million, in the background.
- **Runs are made from the log's files, not from the tables in memory.** Each block is decoded twice, but normal work,
  restart and rebuilding a damaged run are one code path.
- **A hash gives its page.** Pages are left a tenth empty so that no table of pages is needed, which would grow with
  history.
- **An answer from disk is kept up to date by later appends.** Checking instead whether the runs had changed meanwhile
  could retry for ever on a slow disk.
- **The hash keeps instruments apart exactly.** A fill doesn't name its instrument, and its action may be thousands of
  blocks back. With this hash, a fill's account and ID are enough to confirm it.

## What the measurements changed

**A cache miss was guessed at 100 ns, and costs 300.** Dependent random reads over 128 MB took 305 ns each, and
independent ones 28. The first version took misses one at a time, and a profile put 462 of the indexer's 900 or so
samples on the counter marks. Loading many lines together (`CacheWarmer`), with a sort of two radix passes for four, gave:

| | one at a time | together |
| --- | --- | --- |
| rebuilding the index of 8 million actions | 5.6 s | 3.2 s |
| a new ID's lookup, on its own | 750 to 830 ns | 610 to 670 ns |
| the same with `prefetch`, 64 at a time | | 420 to 540 ns |

That is less than the small test promised: in the real loop a batched miss still cost about 90 ns. Huge pages for
`malloc` with bounds checks off took the lookup from about 530 ns to 470, and weren't adopted. The aim of 250 ns for a
lookup and an append together was missed; they took about 770 on that machine.

**The filter grew too late.** It was split after each new run, so the first large batch landed in a filter that was far
too small, and 1.9% of the first two million lookups went to disk. It now makes room a batch ahead: 0.003%.

**Counter marks need their memory.** With a 64 MB cap, 1.8 million accounts share 262,000 slots, and once the filter had
stopped growing 0.27% of counters went to disk. With 16 MB the marks were of little use. Keeping every ID in the filter
too makes this a slope and not a cliff.

## The journals' syncs

Twelve threads wrote 4 KB through to pre-written files, a millisecond apart: alone for 10 s, then for 30 s beside twelve
histories that each took 100,000 actions a second. It is one run, on a disk that others were using too.

| sync time, ms | p50 | p99 | p99.9 | max |
| --- | --- | --- | --- | --- |
| alone | 0.60 | 5.3 | 8.7 | 13 |
| beside the histories | 0.62 | 3.8 | 10.2 | 51 |

So growing files with a sync after each 512 KB stay within the noise up to p99.9. Pre-writing them would double the
bytes, and wasn't tried.

## The order of a lookup

This is how it was until 0.3.0. A primary keeps the latest IDs whole. For the rest it tries the log's tail, which is in memory with hash tables over it, then the Bloom filter over all runs, then the counters, and then one page of each run, on a worker thread.
The filter loads in the background at each start. An account's third lagging stem has no counter, and relies on the filter as a UUID does.

## A lookup that raced with its repair

A lookup that met damage waited for the next repair, counted from when its read ended. If the repair ended during the read, it waited for one that had already happened, and reported
the mended block again. A change of timing elsewhere made an existing test show it. Repairs are now counted from the read's start.

## A secret seed

The index was hashed with the venue's ID, which every client is told, so a firm could [make its IDs collide](bugs/chosen-ids-stall-shard.md).
Each folder now draws a secret. Every run names its seed, so an upgraded folder keeps its old runs and hashes only new IDs with the secret.
Dropping the old runs instead would have taken all three sites' indexes at the upgrade.

## The same cost at any age

All of the above was measured on a young history. One filter for all IDs [is full within days](bugs/aged-index-rejects-orders.md), and takes hours to load after a year, when a shard has 315 billion.
An exact answer needs some bits for every random ID, and one bit each is 39 GB a year. So random IDs must go to disk, and the aim became: none of the others, and two reads for those.
The choices below were settled by reasoning unless they give a number.

### Ranges

Each account has ranges that cover its IDs, in the order of kind, length and text. They replace the accounts' counter marks, which knew only a number at the end. The stems' marks stay, since they cost no cache miss.

- **One set of ranges, not a second for the IDs that have left the filter.** Two sets would take about 380 MB, and a stored copy for each generation. Instead a range remembers how high it reached two periods ago,
  in one word that is relative to its top. A range is then one cache line.
- **Pools of 40 accounts, not one for each firm.** The history knows no firms, and a pool of fixed size needs no allocator that another thread must read safely.
- **A range grows at once only when the new ID plainly continues it.** Growing by distance was rejected: a range that spans last week's dates would swallow today's desk A and desk B together.
  Other IDs become points, and are joined when room is needed.
- **Closing the narrowest gap was wrong.** Wide gaps between old dates stayed for ever, and so each new day's desks were joined. The filter hid it from the test of reads, and the new metric showed it. Stale gaps now go first.

### Generations and levels

- **One filter that is rebuilt slab by slab, not one for each generation.** Two would cost two cache misses, and give a young venue half the bits.
- **Each range of hashes decides for itself when its middle slice joins its bottom.** A merge of whole levels would last for many generations, and lookups would read three pages meanwhile.
- **No manifest.** `Levels` follows from the files that exist, so a crash, a finished merge and a lost file are the same code.
- **Slices share their tables of blocks.** A thin run has one of its own, which for a year's log would be 600 MB in every slice.
- **63 hash bits, not 64.** Every comparison stays signed. After a year, one new random ID in 30 million then reads the archive for nothing, where 44 bits sent 1.8%.
  The first 44 are the old hash, so the filter needs no second lookup for a former release's runs.
- **Former runs are rebuilt from the log.** Their short hashes could have gone into slices as they are, but those from before 0.2.0 have another seed, and the ranges need the whole log anyway.
- An entry's kind has three bits, of which four values are free. Thin entries have no kind: a lookup scans their stretch with `EntryScanner`, so a new kind of ending needs no new format.

### Sharing the disk

Up to 256 lookups used to be reading, in one queue, so a cancel's rank meant little. That number now follows the disk's latency. A flat limit of 10 ms on an order's wait would reject most of any burst, so it holds only
once a firm's queue has stood for 100 ms. That also keeps few attempts held, so those were at first rationed only by session. `AgedShardTest`, in simulated time, with 24,000 random IDs a second:

| | before | after |
| --- | --- | --- |
| the loud firms' answers, in the first 0.5 s | 60 to 169 ms, and rising | 11 to 21 ms, 35% of them rejects |
| the last of another firm's 100 cancels | 82 ms | 15 ms |

### What was measured

`AgeBenchmark` with 830 MB, which is the history's part of the default. Each is one run, on a machine with a load average of 20 to 70, so trust the counts more than the times.
Every read of the index also paid for a direct read of the real disk.

| | real, 600 million IDs | computed, 315 billion |
| --- | --- | --- |
| index | 6.3 GB | 2.3 TB, 7.4 bytes an ID |
| start, until it could lead | 13.5 s | 2.3 s, with no young runs and one archived file |
| reads for an ID in order | 0 | 0 |
| reads for a random ID | 1.17 | 1.98 |
| random IDs a second | 38,900, with 64 at once | 27,200, with 24 at once |
| their reads, as a share of the bare disk's | 51 to 73% | 74 to 82% |

The aim of 80% is not shown. A run with a billion IDs had 8.4 GB, wrote 52 bytes for each and loaded in 5.9 s. It then failed its own check, with 0.007 reads for an ID in order.
It had not waited for the ranges to catch up with the log, which took 54 s in the run above. Until then such IDs depend on the filter.

On a new venue, against 0.2.0, three alternating runs each on an idle machine of 32 cores:

| | 0.2.0 | with ranges and levels |
| --- | --- | --- |
| 25 s of the spike: North's p50, ms | 3.7, 3.9, 4.5 | 3.8, 3.7, 3.9 |
| its p99 | 7.7, 7.6, 9.7 | 14.0, 6.2, 7.4 |
| CPU of all processes, s | 455, 434, 414 | 458, 450, 447 |
| their memory, GB | 26 | 29 |
| `HistoryBenchmark`: a lookup, ns | 457, 371, 420 | 378, 454, 486 |
| rebuilding the index of 32 million actions, s | 10.5, 9.2, 9.9 | 17.8, 19.0, 20.8 |

So the order path costs the same within the noise, but the indexer's thread took twice as long, and the ranges take all their memory at once. The filter is smaller too, so random IDs
need the disk after about 7 hours, where before they came to need it bit by bit from the twelfth.

The guess was that pools 4 KB apart competed for the cache. Staggering them, together with letting a range grow downwards, gained little: a rebuild took 16.1 to 16.9 s against 9.0 to 9.4, and a history that is catching up took 1.6 to 1.8 million
actions a second against 2.7 to 2.8. A profile puts a third of the indexer's samples on two dependent misses, for a pool's first line and the account's highest range. A fixed place for that range would save one.

The bug's own scene is a real shard of 8 million actions, restarted with 16 MB for IDs, which makes about ten generations. It gets 25,000 random IDs a second, with the index in the page cache.

| | rejected | cancels' p99, ms |
| --- | --- | --- |
| idle machine, three runs | 0 | 6, 6, 78 |
| the same on 0.2.0, one run | 0 | 16 |
| machine shared with other work, one run | 12.8% | 1,727 |

So on an idle machine this scene doesn't tell the two apart, and on a crowded one the fix still fails it; the cause of that was not traced. Only the counts of reads show the fix.

### Not done

[Later work](rebuild.md) took up restarts, rebuilds, direct reads and the spike on an aged venue.

- While an upgraded folder builds its ranges, counters depend on the filter, which may be full. The old marks could serve until then.
- An ID's two reads are made one after the other.

## When the ranges take their memory

Pages of ranges were made on first use, but a first spike uses all of them at once. On a virtual machine whose host backs fresh memory slowly, every indexer spent seconds in page faults.
With 50 sessions going straight to 400,000 a second on a new venue, the p99 after 4 s of warm-up was 95 to 2,007 ms in six runs with various pool settings. A second load on one of those venues had 15 ms.
We first blamed the gateways' new threads. Taking the pages at the start gave 13 to 14 ms in three runs. A process with little direct memory still takes them on use.

## Runs from the tail's tables

In 0.2.0, reading the log again and raising the marks took 253 of the indexer's 409 ns. So the plan was to make runs from the tables in memory. A profile on a spike's real events ended it:

| part | share |
| --- | ---: |
| the ranges | 58% |
| decoding events | 18% |
| the filter; sorting; writing the run | 6%; 4%; 3% |
| hashing; reading the files | 3%; 3% |

The ranges need each whole ID, in the log's order, and a table has neither that nor 19 of a hash's bits. So the IDs would still be read, unless the matcher copied them, and that is the thread with no time to spare.
Two smaller changes were made. Each figure is the median of 12 passes over 2 million actions, taken in turns on a crowded machine.

| | the thread's ns an action | range |
| --- | ---: | --- |
| before | 872 | 783 to 1,002 |
| a pool is found once, and loaded in tighter loops | 845 | 751 to 993 |
| **and an action that has filled and reserved nothing is only skimmed** | 755 | 600 to 888 |

The first is within the noise. What remains is mostly the ranges. A run's 690,000 IDs belonged to 143,000 accounts, so folding each account's IDs into one span first might save much of it. That was not tried.

## Limits on waiting

Firms take turns at the disk, and separately at the archive. Cancels and reduces of open orders go first. Then come each firm's other cancels, its new orders, and its other lookups, though one turn in eight goes to the last two.

Past a limit below, an action or query gets `OVERLOAD`, and a resubmission that may have an outcome gets `Unknown`. Send it again: what was read for it is kept for a minute, for the latest 4,096 IDs.

| limit, for each shard | value |
| --- | --- |
| Any lookup's wait for its turn | 1 s |
| The same for a cancel of an order that isn't open | 250 ms |
| The same for a new order or replace, once its firm's have queued for 100 ms | 10 ms |
| The same if it is marked as a resubmission, once its firm's have queued for 1 s | 50 ms |
| A lookup's whole wait | 1.25 s |
| Lookups that wait | 65,536 for the disk, and 16,384 for the archive. A firm may have as many of each kind as are still free. |
