# A FIX session wasn't told when another's quote replaced its own

**Found by** the model developer who fixed [that for the other interfaces](shrunk-quote-untold-to-owner.md).

**How it showed.** Two sessions quote for one account. The second's quote removed or shrank the first's sides, and the first got no report.

**Cause.** FIX left out every cut by a quote, since the MassQuoteAcknowledgement tells of those. But only the sender gets that.

**Fix.** Another session's side gets ExecType 4 with `REQUOTE`, or ExecType D if it stays. So does a drop copy.

**Cost.** None.

**Test.** `QuoteIdsTest.aSessionIsToldWhatAnothersQuoteTakesFromItsSides`. The simulator now requires these reports.
