# `journal controls` wrote a firm's ID with no guard against formulas

**Found by** the model tester of recovery.

**How it showed.** An operator cancelled an order with the ID `a;=1+1`. A spreadsheet that splits the export at semicolons would run that.

**Cause.** Each kind of change guarded its own cells, and none guarded its detail. Some guarded a firm's name twice.

**Fix.** A change is plain text, and the one place that makes a row guards all of it. `trades`, `trace` and `book` already guarded each ID, symbol and name.

**Cost.** None.

**Test.** `DeskExportsTest.aFirmsIdInAControlsDetailStaysText`.
