# A FIX session that replaced another's order got the fill, but not its bust

**Found by** the model tester of FIX.

**How it showed.** It got no ExecType H. After another fill of the same size, its cancel had the busted trade's price as AvgPx.

**Cause.** A bust had a report for each order's own session only. And a gateway kept an order's value while its filled quantity looked unchanged.

**Fix.** From level 7, `desk bust` names the replacing session, which gets a report and a number of its own. Drop copies still get each side once. An event's value is always taken, since a session that only amended an order hears none of its busts.

**Cost.** A new kind of control. A bust from before the raise keeps its two reports, whose numbers are stored.

**Test.** `TextMarketTest.aSessionThatHeardAFillThroughItsReplaceHearsTheBust` and `aBustThatASessionNeverHeardLeavesItNoStaleAveragePrice`. The simulator now owes a bust to each session that was owed the fill.
