# One FIX report could have two OrigClOrdIDs

**Found by** a model tester, on real processes.

**How it showed.** Replace B of order A fails, and a cancel names B. Its report had OrigClOrdID B. In a replay, the report with the same ExecID had A.
A replayed OrderCancelReject always had the order's first ID, whatever it had had live.

**Cause.** A live report repeated what the request had named. The journal has only the order's first ID, so a replay couldn't.

**Fix.** A report is made from the history alone. OrigClOrdID is the order's last accepted ID, as FIX's state tables have it. A replica now gives that for an order that has ended, too.

An order that ended without a trade needed [a further fix](ended-order-has-first-id.md).

**Test.** `ChainsTest.origClOrdIdIsTheOrdersLastAcceptedIdLiveAndInAReplay`. The simulator's `FixReportAudit` now allows one value; it failed 7 of 10 seeds before the fix.
