# After a logon, a FIX session's own live order got OrdStatus 8

**Ended in 0.5.0 by a contract:** [a report is now a function of the journal](../reports-from-the-journal.md#unknown-orders), and an ID belongs to its account and symbol. The rest of this page is as of 0.4.0.

**Found by** the model tester of remaining leads.

**How it showed.** A session replaced an order twice, logged on again, and cancelled by the middle ID under the wrong symbol. It got OrdStatus 8, where before the logon it got 0.

**Cause.** A logon learns only the first and latest ID of each open order.

**Fix.** When an ID names nothing, `EarlierIds` looks it up in each account and symbol where the session has an open order that was amended before the logon. That serves cancels, replaces, invalid requests and status requests.

It also looks wherever a full gateway has forgotten one of the session's orders or IDs, and takes an order on again if the venue says that it is open and the session's.

Walking every chain at the logon would cost a market maker a lookup for each replace that it had made.

**Still open.** A search ends after 0.4 s, and skips a shard that is down. The answer is then OrdStatus 8.
Without that shard, the gateway has the same state whether the order is live there or was lost on its way, and the manual promises a lost order that answer. Waiting would let one shard's outage stop another's reports.
[No other answer](known-06-live-order-rejected.md) fits both.

**Tried and undone.** The gateway searched before it sequenced an amendment whose own shard had no such order, and gave a retryable reject if the search couldn't finish. The failing test then passed.
But a lost order's cancel under the right symbol looks the same. It was rejected on a sound shard for all of another's outage, with its ID unreserved, so the order could still arrive and trade.
With no fault, 20 such cancels needed 2.4 s of resends in a simulated session that had 1,000 replaced orders. A replay of an earlier refusal also still had OrdStatus 8.

**Not tried.** Sequencing the cancel, answering `IN_DOUBT`, and sending its refusal once the search ends. That ack would come behind its shard's later reports.

**Cost.** In such a session, the answer for an unknown ID and its shard's later reports wait for the lookups.

**Test.** `OrderStateTest.soDoesAMiddleIdFromBeforeTheLogon`, and `WrongSymbolTest`, whose last case is expected to fail.
