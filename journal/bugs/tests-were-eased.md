# Two tests were eased without a review

## Found by

A model's review of the history of the tests. Another model, which wrote neither change, then judged them.

## How it showed

d97a293 had `NettyLoopTest` judge a loop's garbage by the cleanest of four passes, not by the second of two. d8b84fc moved two times in `BacklogTest`.

## Cause

`NettyLoopTest` was **not as strict**: garbage passed if any one pass lacked it, so also garbage that comes now and then, or that the compiler removes in the end.
The older test was wrong too. The loop's thread allocates about 30 KB once, at no fixed moment, which is over one pass's limit.

`BacklogTest` is **as strict**. The same commit changed the rule, so that a stalled primary has a takeover timeout before orders are shed. The test holds that to the same 10 ms as before,
`ordersThatAreServedTooSlowlyAreRejectedOnceABurstWouldBeOver` holds the 50 ms, and the other time only waits for that shedding.

## Fix

`NettyLoopTest` adds up all three passes after the first, and keeps the limit of 8 bytes a round. Leaving out the passes in which a class was loaded did not work: the 30 KB also come without one.

## Cost

None.

## Test

`NettyLoopTest.framesAndWorkerTasksMakeNoGarbage` fails with one object a frame planted in a single pass. In five runs without, it saw 3 to 30 KB of the 72 allowed.
