# Open: a quote that is on its way when protection trips enters the account's other books

**Found by** reading [the rulebook](../rulebook.md).

**How it showed.** In the simulator, a quote from West left 30 ms before a trip in another book. It rested, and traded.

**Cause.** A trip cancels the account's quotes in other books, but freezes only its own.

**Tried.** Nothing yet.

**Test.** `TripsTest.itTakesAQuoteThatWasOnItsWay` is expected to fail.
