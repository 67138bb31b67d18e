# A replica kept a sighting for each millisecond that it had to catch up

**Found by** a review of `EarlySightings`. No engine was seen to run out of heap.

**Cause.** Batches of a new epoch are [dated by their arrival](brief-epoch-starts-reports-early.md) until the matcher is given that epoch. In a catch-up nearly each proves more than the last, and all were kept.

**Fix.** It keeps 1,024. After that the newest replaces the one before it.

**Cost.** A moment in between is dated by an earlier sighting, which errs towards early.

**Test.** `EarlySightingsTest`.

The timelines have since been [replaced](../clocks.md), and their tests with them.
