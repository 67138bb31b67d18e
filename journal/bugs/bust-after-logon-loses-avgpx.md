# After a FIX logon, a bust had AvgPx 0 and no Price

**Found by** the model tester of FIX.

**How it showed.** An open order had filled 30 and 20 before the logon. The bust of the 20 had CumQty 30 and `AvgPx is unknown`.

**Cause.** An order from before the logon gets its prices from its next event, and a bust's event had none.

**Fix.** That of [bust-while-away-counts-twice](bust-while-away-counts-twice.md).

**Cost.** None.

**Test.** `TextMarketTest.aBustOfAnOrderFromBeforeTheLogonHasItsPrices`.
