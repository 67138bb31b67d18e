# Open: the Java library sends a rejected resend behind a later one

**Found by** reading, after [the same in Python](python-resends-shuffled.md).

**How it showed.** With a scripted gateway, two orders in doubt were resent together. The first was rejected and the second acked, and the library then sent the first again. So it loses its time priority, and its caller sees no reject.

**Cause.** `Submissions` queues each rejected resend by itself.

**Not tried yet.** As in Python, let it await the later resends' answers, and give it up if one was sequenced.

Python's fix has three gaps, by reading: the later ack may come before the reject, or only as a report, or just one of the two may have a known shard.

**Test.** `SubmissionTest.aRejectedResendIsNotSentBehindALaterOneThatWasTaken` and `test_nor_if_its_reject_comes_after_that_ones_ack` are expected to fail.
