# ReplayAll sent a bust's restatement under a new ExecID

**Found by** the model tester of FIX.

**How it showed.** A catch-up had a bust without ExecType D. A later replay had the D, which the client took as new, and so reopened a cancelled order.

**Cause.** The D went out if the connection knew OrderQty, which depended on what it had followed.

**Fix.** A bust's reports [depend only on the journal](live-bust-tells-the-future.md). One from before level 7 gets no D once its order is cancelled, so a replay can only lack it.

**Cost.** None further.

**Test.** `TextMarketTest.aBustHasItsOrderAsItLeftItHoweverLateItIsHeard`.
