# A drop copy with the dictionary of 0.2.0 lost fills

**Changed in 0.5.0:** the older forms are gone, and [only the rejected reports come again](../reports-from-the-journal.md#rejected-reports). The rest of this page is as of 0.4.0.

**Found by** the model tester of FIX.

**How it showed.** Its engine rejected the fills of icebergs, dated orders and orders with a self-trade mode, and no logon replayed them.

**Cause.** Only three of the venue's own tags depended on ExactCodes, and a client's Reject was ignored.

**Fix.** Without ExactCodes, every message passes through `ReleasedForm`. After a client has rejected a report, its connection confirms no more of them.

**Cost.** A copy of each such report. A program with the dictionary of 0.3.0 must send ExactCodes to go on getting ExecType H and News.

**Test.** `DictionariesTest` and `ReceiptsTest.aReportThatTheEngineRejectedIsReplayed`. `RawClient` checks such sessions against that dictionary in the other tests too.
