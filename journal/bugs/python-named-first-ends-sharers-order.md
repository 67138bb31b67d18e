# A Python cancel ends another sender's order, if the ID was named before it was sent

**Found by** a model tester of [the fix for other senders' orders](python-cancel-ends-sharers-order.md). It is open.

**How it showed.** A replace of `a` and then the order `a` were both rejected in a move. Another sender placed its own `a` over HTTP on that session, and a cancel that named the replace ended it.

**Cause.** An ID that was first only named may be an earlier program's, so `Chains.on_ack` never takes its ack for another sender's.

**Fix.** None has been tried. Once the ID has terms and no attempt may be sequenced, only a predecessor's ack should count. A predecessor that was a sharer needs thought.

**Test.** `test_nor_is_one_that_was_named_before_it_was_sent`, which is expected to fail.
