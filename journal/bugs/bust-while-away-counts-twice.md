# A bust while a FIX session was away was subtracted twice

**Found by** the model tester of FIX.

**How it showed.** An order of 100 had filled 30. The trade was busted while its session was logged out. The next logon got OrderQty 40 and CumQty -30.

**Cause.** A logon takes on the session's open orders as they are now, without the trade. It dated them at the session's old mark, so the bust was subtracted again.

**Fix.** A bust is never subtracted from an order that no event has described since the logon.

**Cost.** None.

**Test.** `TextMarketTest.aBustWhileItsSessionIsAwayCountsOnce`.
