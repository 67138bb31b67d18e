# A chain that was shortened too soon lost its order

**Found by** the model tester of names, and the simulator. The first form of [the primary's resolution](../order-names.md) had it.

**How it showed.** A replace B was pipelined with invalid replaces C of B and D of C. A cancel of D said `reserved`, or took an order that had C by then, in 111 of 800 trials where B was slow.

**Cause.** Once both were checked, D's note skipped C's. B's ack then ended the chain at D, whose own reference is C.

**Fix.** A note is skipped only if the one that it names has failed for good.

**Cost.** None.

**Test.** `LongChainTest.aChainThatWasCheckedBeforeItsHeadWasAckedKeepsItsOrder`.
