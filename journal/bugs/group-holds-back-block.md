# In a `ClientGroup`, a risk block waited up to a second

**Found by** the model tester of the libraries.

**How it showed.** An idle core's blocks took about 800 ms.

**Cause.** `changeRisk` and `risk` didn't tell the group that their core had work.

**Fix.** Every request with a reply begins in one method, which does.

**Cost.** None.

**Test.** `ClientGroupTest.riskRequestsLeaveAtOnce`.
