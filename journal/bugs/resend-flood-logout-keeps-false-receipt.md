# The Logout for too many ResendRequests did not wait for a false receipt to be taken back

**Found by** the model tester of FIX's fixes. The fix for [fix-false-receipt](fix-false-receipt.md) left it.

**How it showed.** A client answered a TestRequest behind a gap, and then sent 22 ResendRequests at once. Its next logon replayed none of its 20 fills, 3 times of 8.

**Cause.** Only the Logout for asking too late waited for the journal to have the earlier mark.

**Fix.** Both go through `FixSession.dismiss`.

**Cost.** That Logout may take up to a second longer.

**Test.** `ResumeTest.itIsTakenBackBeforeALogoutForAskingTooOftenToo`.
