# The Python client cancelled the wrong order

**Found by** the model tester of the clients. The fix for [python-cancel-names-dropped-replace](python-cancel-names-dropped-replace.md) caused it, so no release had it.

**How it showed.** A replace of order A with the ID B was rejected, and the program used B for a new order. Its cancel of B was acked, but A was gone and B still rested.

**Cause.** The client remembered that B meant A, and nothing ever removed that.

**Fix.** A request that uses the ID for another order ends the old meaning, before it is sent. An ack ends it too, and a repeat says what the ID really means.

**Cost.** None.

**Test.** `test_resends.py`, `test_the_id_of_a_rejected_replace_may_name_another_order`.
