# One lost Logon after a reset of numbers replayed the whole last connection

**Found by** the model tester of the fixes.

**How it showed.** QuickFIX/J logged out cleanly, and began the next day at MsgSeqNum 1. That Logon was lost. Its second got all of the day before's reports again.

**Cause.** [A logon could newly take a receipt back](fix-resend-request-loses-fills.md), and any above number 1 counted as the old series going on.

**Fix.** It counts only if the client's own numbers have passed those of the receipt, and it doesn't lack message 1.

**Cost.** None. A new series still passes for the old if it has had a refusal, and more failed Logons than the old one had messages. That only repeats reports.

**Test.** `ReceiptsTest.aNewSeriesOfNumbersTakesNoReceiptBack`.
