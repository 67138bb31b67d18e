# A Python cancel that named an invalid replace missed its order after a move

**Found by** the model tester of the clients and connectors.

**How it showed.** An off-tick replace and a cancel that named it went to a gateway that was cut off. The next gateway acked the resent cancel as `reserved`, and the order rested.

**Cause.** Each ending of a call had to say that the venue may not know its ID, and `Invalid` didn't. A cancel's own ID was never remembered at all.

**Fix.** Every ending but an ack says so, in the one place where a call ends, and for [every action's ID](python-resend-follows-reused-id.md).

**Cost.** Cancels now count among the 32,768 IDs that the client remembers.

**Test.** `test_resends.py`, `test_a_resend_does_not_name_an_invalid_action`.
