# `journal controls` listed a closing price that was never set

**Found by** a model tester.

**How it showed.** After a missed close and a bust, the audit trail had `price_corrected closing=100.00`, while `auction show` still said `missed`.

**Cause.** A missed close withdraws the earlier price by a notice with the price 0. `desk bust` took that for a wrong price, and journaled a correction that the books ignore.

**Fix.** A withdrawn price is none to correct. Rows that 0.5.0 journaled stay.

**Test.** `ControlCommandsTest.aBustAfterAMissedCloseListsNoClosingPrice`.
