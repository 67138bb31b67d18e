# A gateway with an outdated venue file left an open order out of a firm's list

**Found by** the model tester of the clients and connectors.

**How it showed.** A firm got more accounts while West was cut off, and rested an order on one in North. The first list of its open orders in West after the cut lacked it.

**Cause.** The range of accounts was chosen when the request came, before the wait for a fresh position.

**Fix.** A replica sends its definitions ahead of each view. If they give the firm more accounts than were asked for, the request gets a retryable reject.

**Cost.** One retry, after such a change.

**Test.** `LaggingSourceTest.aListOfOpenOrdersLeavesOutNoAccountThatItHearsOfMeanwhile`.
