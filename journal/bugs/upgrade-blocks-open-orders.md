# After the upgrade, a firm whose range had been shifted and put back could not list its open orders

**Found by** the model tester of the operator's tools. The fix for [stale-file-drops-fills-for-good](stale-file-drops-fills-for-good.md) caused it, so no release had it.

**How it showed.** `GET /v1/orders` with no account got 503 at every gateway, though all had the same file.

**Cause.** The list covers the span of the file's range and the last one journaled. It was refused unless one journaled range held all of that span, since other firms' accounts could lie in it.

**Fix.** It is never refused for that. The gateway leaves out other firms' orders.

**Cost.** None.

**Test.** `LaggingSourceTest.aFirmWhoseRangesLieAroundAnothersGetsJustItsOwnOrders`.
