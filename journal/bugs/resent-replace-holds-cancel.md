# A resent FIX replace kept the cancel that named it waiting

**Found by** the model tester of the clients. [The fix for two requests with one ID](cancel-follows-duplicate-of-waiting-replace.md) caused it.

**How it showed.** A replace was rejected, resent unchanged and rejected again. A cancel that named it waited 1.4 s on an idle venue and got `OVERLOAD`, while its order traded, 6 times of 6.

**Cause.** The resend was noted after the session's reports had turned its OrigClOrdID into the order's first ID. That differed from the first note, so it passed for another request with that ID.

**Fix.** A note keeps the reference both as the client spelled it and as it has been resolved. If either agrees, the request is the same.

**Cost.** None.

**Test.** `LateOrdersTest.aReplaceThatIsShedAgainWhenItIsResentStillNamesItsOrderAtOnce`.
