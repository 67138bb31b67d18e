# After a logon, a FIX session's own live order got OrdStatus 8

**Found by** the model tester of remaining leads.

**How it showed.** A session replaced an order twice, logged on again, and cancelled by the middle ID under the wrong symbol. It got OrdStatus 8, where before the logon it got 0.

**Cause.** A logon learns only the first and latest ID of each open order.

**Fix.** When an ID names nothing, `EarlierIds` looks it up in each account and symbol where the session has an open order that was amended before the logon. That serves cancels, replaces, invalid requests and status requests.

Walking every chain at the logon would cost a market maker a lookup for each replace that it had made. A search ends after 0.4 s, and skips a shard that is down. [The known limit](known-06-live-order-rejected.md) then applies.

**Cost.** In such a session, the answer for an unknown ID and its shard's later reports wait for the lookups.

**Test.** `OrderStateTest.soDoesAMiddleIdFromBeforeTheLogon`.
