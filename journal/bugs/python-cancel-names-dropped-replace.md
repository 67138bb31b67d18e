# The Python client resent a cancel that named a replace which it had dropped

**Found by** the model tester of the FIX and client fixes. The [rule for resends](python-resend-undoes-replace.md) caused it, so no release had it.

**How it showed.** Two replaces and a cancel, each naming the one before, were in flight when the gateway died. The cancel was resent, got a final "no such order", and the order stayed.

**Cause.** The first replace was not sent again, so the next gateway could never learn its ID.

**Fix.** Once an amendment has been rejected or left in doubt, a request that names it is sent with the first known ID of its chain.

**Cost.** None.

**Test.** `test_resends.py`, `test_a_resend_names_its_order_by_an_id_that_the_next_gateway_knows`.
