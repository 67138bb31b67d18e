# Other ends of a FIX connection kept a receipt that had been taken back

**Found by** the model tester of the last fixes. The fix for [resend-flood-logout-keeps-false-receipt](resend-flood-logout-keeps-false-receipt.md) left it.

**How it showed.** A client answered a TestRequest, and then sent a ResendRequest for those reports with a bad message or a close right behind it. Its next logon replayed none of 20 fills, 14 times of 15.

**Cause.** The session closed before its next turn had sent the earlier mark.

**Fix.** It sends that mark as it closes, for any cause. Nothing waits for the answer, so without a primary, or behind another mark's write, the receipt still stands.

**Cost.** None.

**Test.** `ResumeTest.andAtAnyOtherEndOfTheConnection`.
