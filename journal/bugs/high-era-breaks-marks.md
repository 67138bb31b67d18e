# From era 1000 on, `journal` refused the marks that it printed

**Found by** the model tester of the operator's tools.

**How it showed.** After `resume --era 1000`, `trades --after` and `compare --through` called every mark malformed.

**Cause.** A mark's epoch could have nine digits, and an era is a million epochs.

**Fix.** It may have ten. `--era` ends at 2047, since the last era, 2147, would leave none for a later resume.

**Cost.** None.

**Test.** `TradeExportTest.aMarkOfTheLastEraIsReadAsItIsPrinted`. The limit of `--era` has none.
