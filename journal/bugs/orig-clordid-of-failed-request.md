# Open: one FIX report can have two OrigClOrdIDs

**Found by** a model tester, on real processes.

**How it shows.** Replace B of order A fails, and a cancel names B. Its report has OrigClOrdID B. In a replay, the report with the same ExecID has A.

**Cause.** If an order has never been amended, `Reports.previousIdOf` repeats what the request named. The journal has only the order's first ID, so a replay can't.

**Fix.** None yet. Always giving the order's own ID would make them agree, if stock engines accept an OrigClOrdID that they didn't send.

**Test.** None yet.
