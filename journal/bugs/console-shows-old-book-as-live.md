# The console showed a cut-off site's old book as live

**Found by** a model tester.

**How it showed.** Opened at a cut-off site, it showed a book that was a minute old as live for 1.4 s, and a halted instrument as open.

**Cause.** A node began a stream with what it had, and only its first heartbeat, a second later, said that it wasn't current. Every viewer had that fault, and not only the console.

**Fix.** Such a heartbeat now comes first, and one with `current` true always follows when that ends. The console shows nothing of a stream in between.

The same tester found three smaller faults. A delisting didn't show while the stream went on, a key's chart stayed after sign-out, and the rule that breaks very long decimals also broke ordinary prices.

**Test.** `BurstTest.aNewViewerOfACutOffNodeIsWarnedFirstAndToldWhenItIsCurrentAgain`, and four of the console's in `stale.test.js`.
