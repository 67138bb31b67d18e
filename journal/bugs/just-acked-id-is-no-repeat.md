# An ID that another connection has just used can get a receipt that is no repeat

**Found by** the model tester of the gateway's fixes. It is what remains of [replayed-report-is-no-repeat](replayed-report-is-no-repeat.md).

**How it shows.** A program in West resubmits an ID that another of its session has just had acked in North. Its receipt is right, and makes no second order, but has `repeat` false.

**Cause.** The streamed report answered the call, and an event doesn't say whose attempt it came from. Only the primary knows, and it speaks only to say no.

**Fix.** Each action is journaled with its attempt's tag, and a report answers only the attempt with that tag. [attempt-tags](../attempt-tags.md) has the design, and the two fixes that it replaces.
`Earlier` marks every other report, and both libraries then wait for the gateway's own answer, unless the call is in doubt. They give the tag themselves, so such a call still knows its own ack.

**Cost.** Four bytes for each action, in the journal and in the history.

**Test.** `EarlierReportTest.aUsedIdIsARepeatThoughThePrimaryIsLost`, which failed before, and `SubmissionTest.oneInDoubtIsARepeatOnlyIfAnothersAttemptWasSequenced` with its Python twin. The simulator's audit of exact repeats failed on 37 of 400 text seeds before.
