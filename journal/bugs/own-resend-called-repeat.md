# Open: a library calls its own resend of a risk change or mass cancel a repeat

**Found by** the model tester of clients.

**How it showed.** A block or a mass cancel with a new ID lost its answer with its connection. The library resent it, and told the program that it was a repeat. It had taken effect, once.

**Cause.** An action carries a tag, by which a library knows its own attempt. Risk changes and mass cancels have none.

**Fix.** Only in part: where the Python library makes the ID itself, it never reports a repeat.

**Still open** for an ID that the program gives, as it always does in Java. Denying every repeat after a lost answer would tell a program that reused an ID that its block is in force when it isn't, which is worse. A real fix needs the tag in the journal and both protocols, and has not been tried.

**Test.** Python's `test_risk.py`. `ResendOrderTest.itsOwnResendOfAMassCancelIsNoRepeat` is expected to fail.
