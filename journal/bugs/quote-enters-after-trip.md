# A quote that was on its way when protection tripped entered the account's other books

**Found by** reading [the rulebook](../rulebook.md).

**How it showed.** In the simulator, a quote from West left 30 ms before a trip in another book. It rested, and traded.

**Cause.** A trip cancelled the account's quotes in other books, but froze only its own.

**Fix.** From feature level 7, a quote says how much of its shard's history its gateway had heard (`QuoteDates`). The books keep the position at which a trip last took each account's quotes (`QuoteFences`), and refuse a quote from before it. No clock is involved.
So a trip now takes every quote that a gateway had read before it heard of the trip. One that a gateway reads later counts as new, since no client protocol says what its sender had heard.

**Rejected.** Freezing every book of the account would stop those too, but 0.3.0 promises that a firm may go on quoting there. A short freeze of fixed length would refuse new quotes, and miss slow ones.

**Cost.** A quote is a few bytes longer in the journal and the history. A checkpoint has an entry for each of the last 100,000 accounts that tripped.

**Test.** `TripsTest.itTakesAQuoteThatWasOnItsWay`, the case after it, and `StoredTripsTest`. The reference book has the rule, and checks it in the simulator.
