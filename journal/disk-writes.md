# What the disk is given, and what an ack waits for

## The problem

At the peak, over half of the p99 lay between sequencing and finality, and skipping the journal's writes had removed three fifths of that excess. So the aim was 250 disk bytes an action over three sites,
where 0.2.0 wrote 390, and a journal that doesn't queue behind other files. **The 250 was missed by far.**

All figures are for the `spike` at 400,000/s, on one 32-vCPU machine whose one disk serves all three sites.

## The bytes

`tools/disk-bytes ./halyard --profile spike --seconds 70` reads them from Linux's counters for each thread. Bytes an action, over three sites, one run each on a new venue:

| | before, 20 s | after, 70 s | |
| --- | ---: | ---: | --- |
| commit log | 151 | 115 | West no longer uses it. About 40 are padding to 4 KB. |
| segments and state | 114 | 118 | An entry has 36 bytes. |
| zeros for new segments | 72 | 0 | They were written until a shard had about seven segments. |
| event log | 160 | 163 | An action's events have 52 bytes. |
| index runs; their merges | 37; 0 | 46; 30 | Unchanged. The short run ended before its last runs and first merge. |
| checkpoints | 2 | 3 | |
| **all** | 535 | 473 | |

| option | bytes saved | verdict |
| --- | ---: | --- |
| **Reserve a segment with `fallocate`.** | 72 at first | The zeros spared an ack's write a change to the file system's records, but acks now wait for the commit log. |
| **West writes straight to its segments.** | 32 | Each such write needs a note in the state too. Every 10 ms that slowed the near sites' syncs by 4%, so West now syncs every 20 ms. |
| Checkpoint less often. | under 3 | A wrong guess: they were never the cost. |
| Compress the event log. | 42 to 50 | Not built. On a real log, in frames of 64 KB, Zstandard gives 1.36 times at level −1 and 1.46 at level 1; in 4 KB, 1.29 and 1.36. On a busy machine that took 240 to 360 ns an action in each site, or 0.3 to 0.4 cores. A block could also no longer be mended in place. |
| Pad the commit log to 512 bytes. | 35 | Not built. The device's physical sectors have 4 KB, so a write would have to rewrite confirmed batches. |
| Keep the near sites' batches only in the commit log. | 76 | Not built. Cuts, reuse and catch-up [would depend on the other shards](commit-log.md). |
| Events name their action. | about 100 | Not built. The journal would have to be kept, archived and repaired for good, and every old lookup would read two files. |

Those last four are calculated. Journal, events and index, each written just once, come to 314 bytes. So 250 needs the last three together, and then still fewer merges.

## Where a sync's time goes

Every batch of North and South was timed from its append until its sequencer saw it synced. These are the ranges of three runs before any change, in µs, weighted by bytes.

| | behind the last write | the writer wakes | write | flush | **until the sequencer sees it** | all |
| --- | --- | --- | --- | --- | --- | --- |
| near the p50 | 150 to 180 | 17 | 145 to 160 | 145 to 185 | 85 to 110 | 540 to 650 |
| near the p99 | 450 to 670 | 35 to 50 | 280 to 370 | 360 to 540 | 1,140 to 2,110 | 2,300 to 3,490 |

We had expected the tail in the flush. Half of it or more comes after the disk has finished. A write of the log takes about 310 µs, and 420 to 510 if it follows another file's.

Seven changes were then switched at random every 150 ms, in three runs of 28 s. Each cell is the change's own effect on that time, in per cent. A standard error is 1.4 for the mean and 2.5 for a slice's p99.

| change | mean | p99 | |
| --- | ---: | ---: | --- |
| **an eighth of the history's syncs** | −5 | −6 | Kept: now one for each 8 MB, and for events at least one a second. Pieces still go to the device as they are written. |
| **no zeros** | −3 | −6 | Kept. |
| **notes of progress hold up no batch** | 0 | −3 | Kept. One batch in 500 went past the commit log, and waited for two writes of the data disk. The log's buffer also grew to 1 MB, so that a burst fits. |
| West straight to its segments, every 10 ms | +4 | +1 | Kept for its bytes, at 20 ms, which was not timed. |
| pieces of 64 KB at random times | +1 | +5 | |
| segments filed by the clock, not by size | +2 | +2 | |
| other writes wait for a burst's end | 0 | +3 | |

So on this disk the number of requests counts, and their size and timing don't.

## Why the sequencer is late

It waits for a core. For 6% of its time it was in a poll that found nothing, lasted over 0.7 ms and used almost no CPU. These were switched every 300 ms in one run of 70 s, with half a core withheld by the host.
Cells are the effect on the p50 / p99, in per cent, with standard errors of up to 3 and 9.

| change | append until seen synced | stamp until final |
| --- | --- | --- |
| it doesn't yield while it polls | −4 / −3 | −1 / +3 |
| it sleeps, and never polls | +4 / −1 | +3 / +1 |
| the four near sequencers share four cores, which all other threads keep off | −10 / −45 | −11 / −34 |
| the same, each pinned to one of them | −11 / −46 | −12 / −34 |

That is the largest gain on this page, but **it is not in the product.** A second run timed whole acks, while the host withheld three cores, and had only −4 / −4.
It also needs every process on the machine to agree, and two clusters would collide. It should be timed again, from the client, on a calm host.

The commit "Keep the two experiments on a sync's time" has the switches of both tables.

## A device for the journal

| option | verdict |
| --- | --- |
| Move the commit log and every shard's `journal/`. | Filing would share the device, its space would need watching, and each procedure that moves a `shard-N` would need two moves. |
| **Move only the commit log.** | It is all that an ack waits for, it never grows, and its loss was already handled. |
| Go by the venue file alone. | An unmounted device would look like a lost log, and the journal tool couldn't find the log of a folder that was set aside. |
| **Link to a folder with a random name.** | No other device has that name. It includes the data folder's birth time, so a copy of the folder copies the log, and an empty one leaves the old log alone. |

Its gain is not measured, since the machine has one disk.

## A gap between the log's writes

With quicker turns and a quick disk, the two near logs were written 16,000 times a second even in normal load, mostly with padding. A spike took 540 to over 640 bytes an action.
So a log's writer was made to leave a gap after the start of its last write. The variants switched every 200 ms in one run of 28 s at 400,000/s. Latencies are medians over slices of 100 ms, in ms.

| gap | p50 | p99 | flushes for 1,000 actions | matchers' cores |
| --- | ---: | ---: | ---: | ---: |
| none | 2.41 | 3.00 | 79 | 2.40 |
| **150 µs** | 2.45 | 3.02 | 36 | 2.11 |
| 300 µs | 2.56 | 3.13 | 20 | 1.98 |
| 300 µs, or until a block is nearly full | 2.49 | 3.04 | 31 | 2.06 |

Each flush that is spared saves about 4 KB, so 150 µs saves about 170 bytes an action on that disk, and nothing on one whose write takes longer. At 1 million/s the variants were within the noise.

The same run skipped the segments' writes in half of its slices. That quarter of all bytes was worth 0.02 ms of the p50, and 0.05 of the p99.
The commit "Keep the experiment on gaps between the commit log's writes" has both switches.

### Why 300 bytes is missed

| bytes an action, over three sites | 400,000/s | 1 million/s of UUIDs |
| --- | ---: | ---: |
| commit log | 165 | 105 |
| segments | 133 | about 130 |
| event log | 178 | 179 |
| index and checkpoints | 46 | 64 |
| **all** | 522 | about 480 |

Segments, events and index alone are over 350. They have grown because batches are smaller: each has 220 bytes of headers over all sites, and holds about four actions.
So 300 needs both of the new formats [above](#the-bytes), and fuller batches. At the peak that would gain under 0.1 ms. It matters from about 1 million/s, where [one disk falls behind](disk-stalls.md#a-disk-that-falls-behind) three sites.
