# A logon from a cut took the orders of the session's connected holder

**Found by** a model tester, on real processes.

**How it showed.** A client logged on with cancel-on-disconnect at a cut-off gateway, and got no rank. Its successor took the session elsewhere without the option, and ordered. When the cut ended, the first connection was closed, and the holder's order was cancelled.

**Cause.** A connection that awaited its rank asked as a sharer, and a sharer that was still present was never held to the holder that its gateway knew of.

**Fix.** [A request covers what it has seen](../seen-guards.md), and both of its positions stay frozen while its logon awaits a rank.

**Cost.** Feature level 9. See [the design](../seen-guards.md#cost).

**Test.** `SeenGuardTest.aLogonThatAwaitsItsRankTakesNothingFromALaterHolder`, `UnrankedGuardTest` and `GuardSearchTest`.
