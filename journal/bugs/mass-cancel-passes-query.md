# A pipelined mass cancel passed the queries before it

**Found by** the model tester of HTTP and WebSocket orders.

**How it showed.** One connection pipelined two status queries, a list and a mass cancel. The list was empty, though the mass cancel behind it took two orders.

**Cause.** `ActionLine` counted only unanswered orders. Queries start one by one, so the mass cancel went first. It didn't wait for cancels either.

**Fix.** The line counts queries and cancels too, and they hold up only mass cancels. A query stops counting when its connection closes or becomes an endless stream.

**Cost.** A mass cancel behind a slow query or cancel waits, and gets a retryable reject if too little time is left.

**Test.** `SessionOrderTest.aPipelinedMassCancelWaitsForQueriesAndCancels` and `aMassCancelBehindQueriesOutlivesItsConnection`.
