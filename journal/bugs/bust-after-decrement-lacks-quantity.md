# A FIX bust had no OrderQty for an order that decrements had ended

**Found by** the simulator's text clients, in about one seed of 600.

**How it showed.** An order traded, and self-trade prevention took its rest in the same step. The bust of its fill had no OrderQty or Price.

**Cause.** An ended order is described from its last step's event, which doesn't say how much the decrements took.

**Fix.** The replica reads on through that step's cuts, and subtracts those before the last fill, as the order's own reports did.
That failed if the fills ran on into another block of the history, which may not be written yet when the first is examined. So from level 7 the step's own event has the price and what the last fill left.

**Cost.** A few bytes in such an event. The fields are still left out for a step from before level 7 that spans blocks.

**Test.** The FIX `MarketTest.aBustHasTheQuantityOfAnOrderThatDecrementsEnded`, and the case after it.
