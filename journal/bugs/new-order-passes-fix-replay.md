# A new order's reports passed a long FIX replay

**Found by** a model that held [the manual's caveats](../caveats.md) against the promises.

**How it shows.** A session logs on with 40,000 fills to be replayed, and sends an order in the same instrument. Its report came after about 2,400 of them.
A client that drops repeated ExecIDs thus sees that sequence out of order, against promise 2. Nothing is lost, and each order's own reports keep their order. It was shown in the module's tests, not on separate processes.

**Cause.** So that a long replay doesn't stop trading, requests are carried out after 0.4 s, and a new order is answered at once as a repeat.

**Fix.** It is reported only in its place, [as an amendment is](replay-revives-cancelled-order.md). That alone would leave an order live with only `IN_DOUBT` for as long as the replay takes, so a new order gets a retryable `OVERLOAD` until then.

**Cost.** A session places no new orders on a shard during a long replay of it. Nothing can avoid that: an accepted order's report is due within 2 s and must follow the replay, whose pace the client sets.
Which instruments the rest of the replay has is unknown until it has been read.

**Test.** `OrderStateTest.soIsANewOrder`, and the simulator's `NOTHING_PASSES_A_REPLAY`.
