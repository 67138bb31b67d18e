# The index's work in a spike

## The problem

0.3.0's [ranges](id-index.md#ranges) doubled the indexer, to 699 ns an action in each site. Its budget is 300, or 0.43 of 0.4.0 in [`halyard costs`](costs.md). No ack waits for it, but it takes 0.8 of a core at the peak, and fills the shared cache.

| part, on the `quotes` flow | share |
| --- | ---: |
| the ranges | 57% |
| of that: waiting for pools' lines; moving lines to insert a range | 12%; 17% |
| adding to the filter, and splitting it as it grows | 15% |
| decoding events, and hashing | 15% |
| sorting, and writing the run | 7% |

## Options

| option | result |
| --- | --- |
| Make the ranges cheaper, with the same contents. | Not built. Alone, on a log of a million entries, they took 260 to 310 ns an entry, against 60 for the scan and 30 for the run. 30% of the IDs began a range, so most of it is cold memory. We reckoned on halving it, for a ratio of 0.55. |
| Huge pages for them. | 240 ns in the same benchmark. Nodes have those already. |
| Fold each account's IDs into one span first. | Not built. An account with an order and its cancel gains nothing, and those are the dear ones. |
| Sort a batch's IDs by pool. | Not built. With the default memory a batch has under three accounts for each pool, and the keys would take 40 MB. |
| Keep no range for a counter that is above its stem's mark. | It fails with age: every start of a library brings a stem, and the marks crowd. |
| **Let the ranges wait for the spike to end.** | 0.43 on `quotes` and 0.54 on `uuids`, with the filter's bits set without a check for each word. The two were not timed apart. |
| **And the merges.** | 0.32 and 0.42. |

## What an ack needs of them

The ranges must reach the filter's start, which is at least a generation back. Beyond that they only spare a read when the filter errs, for one new ID in 250 to 12,000.

So `SpikeWatch` lets them wait while a shard's log grows by over 2 MB a second, until one of these ends it for that spike:

- They are a period behind, which is about 36 million actions by default.
- Over one action in 2,000 went to disk and turned out to be new. On an aged venue whose accounts each count for themselves, that happens at once.

The sequencer clears most counters by the stems' marks, with no cache miss. The ranges' own marks must follow from the log up to the ranges' end, since replicas compare digests. So a copy of them goes ahead (`LatestStems`).

## What went wrong

- **Any disk lookup counted at first.** Cancels of long-ended orders ended the wait on the primary, which then caught up inside the spike: 1.3 times 0.4.0's cost. Only searches that find nothing count now.
- **Ranges that were needed never caught up** in the test of a long spike. Batches go first, and their rests filled the lane. They now take none meanwhile.
- Small ranges were saved again after every page that they caught up on.

## The result

One run each, at a load average of about 30. Totals vary by a tenth between runs.

| flow | 0.4.0, ns | now | ratio |
| --- | ---: | ---: | ---: |
| quotes | 547 | 174 | 0.32 |
| trades | 777 | 351 | 0.45 |
| replaces | 595 | 267 | 0.45 |
| deep | 848 | 206 | 0.24 |
| uuids | 458 | 193 | 0.42 |

**This work is put off, and not saved.** After the spike the log is decoded a second time, which adds about a sixth to the whole. That goes at a page in 20 ms, so a spike of 90 s is made good in about half a minute.
A load that never ends gains only for its first period.

Trades and replaces miss the budget narrowly. A third of what is left there is decoding events that can't be skimmed, and the rest is flat.
