# A Python cancel ended another order that had been given a failed ID

**Found by** a model tester.

**How it showed.** A restarted program replaced an order and resubmitted it, and both were rejected. It gave the ID to a sell, and cancelled by the replace's ID. That ended the sell. No release had this.

**Cause.** One count stood both for the program's open calls and for an earlier program's. It never fell to zero, and any `new` passed for the twin of one that might be sequenced, whatever its terms.

**Fix.** An ID that was first only named takes the terms of its first `new`. One with other terms is a reuse, even while the first has no answer. The old meaning returns only if no call of the reuse can have been sequenced and one was a repeat.

**Cost.** If a program gives one ID to two unanswered orders and the second is rejected, a failed amendment of the first no longer gives its first ID.

**Test.** `test_chains.py`: `test_but_not_once_its_id_has_gone_to_an_order_with_other_terms` and the two after it.
