# A Python program resubmitted an order, and its cancel then missed it

**Found by** a model tester.

**How it showed.** After a restart, a replace of a resting order was rejected during a move. The program resubmitted the order, and cancelled by the replace's ID. The cancel got `reserved`, and the order stayed open.

**Cause.** The client took any `new` with an ID that it had seen, and that had no ack, for another order. So it gave no first ID. It had both causes of [the gateway's bug](cancel-misses-resent-order.md) too.

**Fix.** It follows [the gateway's rule](../chain-roots.md#one-rule-in-060). A `new` with an ID that it has only named is that order's resubmission, and so is an amendment that ends as a repeat.

**Cost.** A program that names an earlier program's failed ID, and then gives it to a new order, reaches that order. The client has no terms to compare.

**Test.** `test_chain_stories.py` and `test_chains.py`.
