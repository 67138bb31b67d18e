# A cancel took an order that was placed after it was sent

**Found by** the model tester of names, and the simulator. The first form of [the primary's resolution](../order-names.md) had it.

**How it showed.** A replace B and a cancel of B were pipelined in West. B was rejected, and then used for a new order in North, which the cancel took in 9 of 10 trials.

**Cause.** A name counted whenever it was sequenced, if its request was still under way or had any ack.

**Fix.** It must then lead to the chain's own order. A request that gets another order's ack as a repeat counts as failed.

**Cost.** One more ID in such an attempt.

**Test.** `LongChainTest.anIdThatIsTakenElsewhereWhileACancelOfItIsOnItsWayIsNotFollowed` and the two after it.
