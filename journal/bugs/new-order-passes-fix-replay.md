# Open: a new order's reports pass a long FIX replay

**Found by** a model that held [the manual's caveats](../caveats.md) against the promises.

**How it shows.** A session logs on with 40,000 fills to be replayed, and sends an order in the same instrument. Its report came after about 2,400 of them.
A client that drops repeated ExecIDs thus sees that sequence out of order, against promise 2. Nothing is lost, and each order's own reports keep their order. It was shown in the module's tests, not on separate processes.

**Cause.** So that a long replay doesn't stop trading, requests are carried out after 0.4 s, and a new order is answered at once as a repeat.

**Fix to try.** Report it only in its place, [as an amendment is](replay-revives-cancelled-order.md): drop `hasRef()` from `Desk.wouldPassItsOrder`. The test below and the module's others then pass.
But every order that is sent over 1.6 s before a replay's end would be live and get only `IN_DOUBT`, which released programs don't expect, and a `ReplayAll` can take hours. That has not been tried under load, and was not landed.

**Cost.** None, since nothing was changed.

**Test.** `OrderStateTest.soIsANewOrder`, which is expected to fail.
