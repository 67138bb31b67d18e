# After a reset of FIX numbers, lost requests were never asked for

**Found by** a model tester.

**How it showed.** A shard was down at a reset, and was the only one up at the next logon. The Logon's answer asked from a number of the old series.

**Cause.** The marks that can be read can't show whether an absent shard knows of a reset.

**Fix.** From level 7, a logon that can't read every shard asks from 1. That alone would have the client resend old mass cancels. So a mark keeps its receipt's SendingTime, and a request with a lower number and an earlier OrigSendingTime is passed over.

**Cost.** While a shard is down, an engine resends its whole series at a logon, and new requests wait behind that.

**Test.** `ReceiptsTest.aShardThatWasAwayAtAResetHidesNoRequestAndRevivesNoAnsweredOne`.
