# A session that was back just in time lost its orders

**Found by** an outside client with 5,000 sessions. When North was killed, 3, 46 and 50 of the cancelled orders in three runs were of sessions that had logged on again within their 2 s.

**How it showed.** In the simulator, on an idle venue: a gateway froze, and its session logged on in West 5 ms before its second was over. Its order was cancelled.

**Cause.** A gateway named its sessions every 80 ms. The period ran from the old gateway's last message, up to 80 ms before the session left, until the new gateway's next, up to 80 ms after it was back, and that one's trip.
The primary allowed 150 ms for all three. Turns of 100 to 240 ms, as those runs had, stretch both waits. The runs themselves were not traced.

**Fix.** An arrival is told in the turn of its logon. A [lease](../generations.md#presence) is renewed every 40 ms, and the period starts 60 ms after its last renewal. The 150 ms are now left for the trip and for long turns.

**Cost.** A dead gateway's orders go up to 60 ms later, still within the promised 250.

**Test.** `GracePeriodTest.oneThatIsBackAtTheLastMomentKeepsItsOrders`, at six moments.
