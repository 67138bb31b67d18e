# When every disk was slow, a change of primary waited for sync after sync

## Found by

A run with [slow disks](../slow-parts.md).

## How it showed

On real processes, every sync went to 1 s as a shard was returning home, and acks stopped for 7 s. In the simulator, an order that was sent in such a handover had its ack after 5.0 s.

## Cause

The candidate waited for a write under way, its promise, and a routine note of how far it had synced. Only then did it ask, and the voters began their own syncs.

## Fix

- A candidate whose disk has kept it waiting for 240 ms asks at once, so all promises are synced side by side. It counts no vote before its own promise and journal are on disk, and a promise that is given early is always safe. It doesn't ask early if its peers' disks are much faster, and gives up if they turn out to be.
- The routine notes wait while an election is under way.

We did not give up a handover that meets slow disks. The old primary has stood down by then, so going back is an election too.

**No design keeps 2 s on every disk.** An ack needs a sync in a second site, so with syncs over 2 s no new primary can show in time that it is confirmed. Ours needs a promise and then a start record, each perhaps behind a write under way. So with syncs of 1 s, acks still stop for about 3 s. Every caller has its reject or "unknown" within 2 s meanwhile.

### A second attempt, not kept

The 2,954 ms of the test are 950 for a segment's write that is under way, 1,000 for the promises and 1,000 for the start record. A prototype took the first away:

| in the simulator | ms without an ack |
| --- | ---: |
| as released | 2,954 |
| the state is written on a thread of its own, beside a segment's write | 2,150 |
| and every candidate asks before its own promise is synced | 2,005 |

So two syncs in a row can't keep 2 s, however they are scheduled. The prototype also lets the state pass a segment's write, against the order that a start relies on, and its last step gives up every proposal. It gains nothing on a disk that takes one sync at a time.

One sync would need a voter to store the new epoch's entries before the promises are durable. But a candidate may choose its journal only from votes that a power cut can't undo: a voter that forgot its promise could confirm more of the old primary's entries, which the new journal lacks.
A proposal avoids that for one voter, and there too the promise reaches the disk first. Storing both in one write needs the promise inside the journal, which changes the format and every start. We did not risk the acks for it.

### What one sync would gain

A third prototype never wrote a promise. That is unsafe, but no design that stores it with the start record can be faster.

| in the simulator, ms without an ack | now | with free promises |
| --- | ---: | ---: |
| the test's handover, with one order in flight | 2,954 | 1,904 |
| North is lost under 20 orders a second, at four moments of a sync | 3,119 to 3,149 | 2,119 to 3,119 |

So that design would pass the test, and still miss the promise. Under load a write is always under way, and the new epoch's comes behind it.

## Cost

A candidate that asks early makes no proposal, which costs a round trip to West. During an election, the note that tells damage from a torn write is later. Real processes were not measured again.

## Test

`SlowDiskTest.aHandoverAmongSyncsOfASecondAddsTwoSecondsToAnAckAtMost`, and `LongTakeoverTest.whileEveryDiskIsSlow` for the answers.
The 3 s stay as a limit: `aHandoverAmongSyncsOfASecondStopsAcksForTwoSecondsAtMost` is expected to fail.
