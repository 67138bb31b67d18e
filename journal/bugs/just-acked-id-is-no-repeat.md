# Open: an ID that another connection has just used can get a receipt that is no repeat

**Found by** the model tester of the gateway's fixes. It is what remains of [replayed-report-is-no-repeat](replayed-report-is-no-repeat.md).

**How it shows.** A program in West resubmits an ID that another of its session has just had acked in North. Its receipt is right, and makes no second order, but has `repeat` false.

**Cause.** The streamed report answers the call, and lies past the last position that the gateway had heard of, which in West is 70 ms old.

**Fix to try.** Let only the primary's word answer a marked resubmission: it sends a repeat for one that was not the original.

**Test.** `EarlierReportTest`, which is expected to fail.
