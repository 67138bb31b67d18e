# A replace was acked before its session's cancel-on-disconnect was journaled

**Found by** a lead from reading the code, which the simulator confirmed.

**How it showed.** A session with resting orders logged on with the option, and had a replace or a reduce acked. Its gateway died within 80 ms, and the orders rested for good.

**Cause.** Only a new order took the guard into the journal ahead of itself. Otherwise that was left to the gateway's next presence.

**Fix.** A replace or a reduce does so too. Only a new order switches it off, as before. A cancel does neither: it is not fenced, so it could
[switch it back on](stale-presence-cancels-orders.md) for a connection that was left. On a shard where a session has sent none of the three, the option still starts with the next presence.

**Cost.** One more lookup for each replace or reduce of a session with the option. Not measured.

**Test.** `StalePresenceTest.itIsOnOnceAnAmendmentIsAcked`.
