# A Python cancel missed a resent order behind three replaces

**Found by** a model tester.

**How it showed.** An order and its replace were rejected in a move. Two more replaces were sent together, and refused. The order was resent, and a cancel that named the last replace left it open. 0.5.0 did the same.

**Cause.** The gateway followed the part of the chain that it had seen, so the ack named an ID in the middle. The client took that for another chain's, and forgot its root.

**Fix.** The root stays if the ack names any ID that has the same root.

**Cost.** None.

**Test.** `test_a_chain_outlasts_an_ack_that_names_another_of_its_failed_ids`.
