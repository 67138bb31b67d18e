# A FIX replace that repeated the reported ExpireTime was invalid

**Found by** the model tester of remaining leads.

**How it showed.** An order's ExpireTime had microseconds. Its replace had the value from the venue's report, and was refused as a change.

**Cause.** Reports have milliseconds, as FIX 4.4 requires, and `Terms` compared microseconds.

**Fix.** A replace may state the exact expiry or the reported one. Any other is still a change.

**Cost.** None.

**Test.** `ReplaceTermsTest.theAnswerIsTheSameFromAnySession`.
