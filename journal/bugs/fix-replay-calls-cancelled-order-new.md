# A replayed OrderCancelReject called a cancelled order New

**Found by** the model tester of the clients, whose fuzzer met it 12 times in 25,000 requests. An earlier fix of this release caused it.

**How it showed.** Another session cancelled an order, and the owner's late cancel was refused with OrdStatus 4. After a reconnect at that other session's gateway, the replay said 0.

**Cause.** The refusal needed no query when it was queued, since the gateway remembered the other session's finished order. When its turn came, the owner's own open view had taken that one's place.

**Fix.** A refusal that waits behind other reports always asks the venue.

**Cost.** One more question to the local replica for each such refusal.

**Test.** `OrderStateTest.aReplayedRefusalOfAnOrderThatAnotherSessionCancelledStillSaysSo`.
