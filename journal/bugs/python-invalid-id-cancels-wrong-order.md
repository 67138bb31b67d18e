# The Python client cancelled the wrong order once an invalid replace's ID was used again

**Found by** the model tester of the gateways' and clients' fixes. It was left by the fix for [python-cancel-hits-wrong-order](python-cancel-hits-wrong-order.md), so no release had it.

**How it showed.** A replace of A with the ID B was invalid, and B then named a new order. After a broken connection, a cancel of that order's replace was resent as a cancel of A.

**Cause.** The earlier fix ended an ID's old meaning only if its request had been rejected or left in doubt.

**Fix.** One rule for all endings: an ID takes its latest meaning until it is acked, and keeps that of its ack.

**Cost.** None.

**Test.** `test_resends.py`, `test_so_may_that_of_an_invalid_one`.
