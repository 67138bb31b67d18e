# `check` missed that a market order had begun a call

**Found by** binary seed 100358, in which the checker called a right answer wrong.

**Cause.** A market order traded, reached a corridor and began a call, in which the stop that it had triggered came to rest. Such an order ends in the same way at a price band, and a record shows neither setting.
The checker chose the band, and let the stop begin the call. That fits unless the stop first meets an order of its own account, as it did here.

**Fix.** Where a position ends in a new call, the checker allows that an unfilled market order began it, until a later step meets an order. The venue is unchanged.

**Test.** `MarketCheckTest.aStopMayWaitInACallThatAMarketOrderBegan`.
