# A cancel took a new order that had used the ID of a waiting replace

**Found by** text seeds 200100 and 200238.

**How it showed.** A replace B waited for a primary, and C, which named B, failed. Another client of the firm, at the same port, gave the ID B to a new order, which was sequenced first. A cancel of C then cancelled that order.

**Cause.** An original ack marked every unanswered note with its ID as acked. So C's chain ended at B, with no limit on when B had been sequenced.

**Fix.** A new order's ack no longer counts as that of an amendment of another order.

**Test.** `LongChainTest.norIsOneThatANewOrderTookAtThisPortWhileItsReplaceWaited`.
