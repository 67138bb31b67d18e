# Auction commands changed an instrument that only the operator's file had

**Found by** the model tester of the operator's tools.

**How it showed.** The morning's `uncross --all` failed for it, and it was later listed cancel-only. Another symbol that took its ID got its last price and corridor.

**Cause.** Only the `instrument` commands left such an instrument out of `--all`, and listed it first when named.

**Fix.** The auction commands and `risk limit` now do the same.

**Cost.** None.

**Test.** `OperatorCommandsTest.norAnyAuctionOrRiskLimit`.
