# A Python risk change could undo a later one

**Found by** a model tester, by reading.

**How it showed.** An `unblock` waited for a gateway. A `block` was called in the turn of the logon, and left first. Both returned, and the account was unblocked.

**Cause.** Only a resend looked for later changes of the same control.

**Fix.** As in Java, each change that leaves marks the earlier ones that could undo it. Those never leave again, and one that never left raises `Rejected`.

**Cost.** None.

**Test.** `test_risk.py`.
