# After another session's replace, FIX reports gave the old Price and OrderQty

**Found by** the model tester of the clients, whose fuzzer saw 44 wrong fields in 5,700 reports.

**How it showed.** Session B replaced A's order to 50 at 105. A's reduce was then reported as resting at 100, and a cancel said 10 at 100.

**Cause.** The events of a cancel and a reduce have no price, so the report took the session's last view, and the session isn't told of another's replace that doesn't trade.

**Fix.** The order's [trail](known-07-reports-lack-history.md) names its latest amendment. If that isn't the one that the session knows, both terms are left out until an event gives them again.

**Cost.** Such a report lacks two optional fields.

**Test.** `OrderStateTest.termsThatAnotherSessionHasReplacedAreNotReportedAsTheyWere`.
