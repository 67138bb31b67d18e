# A fill that a FIX client rejected during a cut never came again

**Found by** a model tester, on real processes, before 0.5.0 was released.

**How it showed.** A client confirmed two fills, and rejected them once its gateway was cut off. Its engine answered the TestRequest that followed, and the connection ended.
The gateway lived and the cut healed, but a logon that reset the numbers got neither fill. With no cut, or no answer to that TestRequest, it got both.

**Cause.** A Reject of a confirmed report makes the connection owe a [withdrawal](fix-resend-request-loses-fills.md) of its mark. The next receipt cleared that debt, since the mark that it earns names the rejected reports.
But that mark was not yet in the journal, and a closed connection writes only withdrawals. A ResendRequest's withdrawal was cleared in the same way.

**Fix.** A withdrawal is owed until the journal has it, or has lost the mark altogether. A later receipt's mark is written after it.

| option | result |
| --- | --- |
| Let the receipt's mark pay the debt once it is journaled. | Not built. That mark confirms more, so the shard refuses it once a successor has the session, and the withdrawal is needed anyway. |
| **Write the withdrawal first, and then the receipt's mark.** | Chosen. One place clears the debt, and it reads the journal. |

**Cost.** One more write, if a receipt comes before the withdrawal is journaled. If the connection ends first, its next logon gets all of that connection's reports again.

**Tests.** `DebtsTest.soDoesARejectedOneThoughAnotherReceiptFollows` failed in all four cases before the fix. `thatReceiptStillCountsIfItsConnectionOutlivesTheCut` checks that the receipt isn't lost.
