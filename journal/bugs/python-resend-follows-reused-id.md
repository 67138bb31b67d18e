# A Python cancel that waited for a gateway followed its `ref_id` to another order

**Found by** the model tester of the clients and connectors. It was left by the fix for [python-invalid-id-cancels-wrong-order](python-invalid-id-cancels-wrong-order.md).

**How it showed.** A replace B of order A was rejected, and a cancel of B waited for the next gateway. The program used the free ID B for a replace of Z. The cancel then took Z, and A rested.

**Cause.** The client kept one meaning for each ID, and each attempt looked it up anew. The earlier fixes only changed when that meaning ends.

**Fix.** Each use of an ID is an object, and a call holds on to the one that its `ref_id` meant when it was made. It sends the ID itself only while that use is acked, or is the ID's latest and has had no setback.
Otherwise it sends the chain's first ID. If that one was never acked and goes to another order, the open calls about it have no name left, and are not sent again.
The Java client names an order only by its new, so it never had this.

**Cost.** Those calls end as `Rejected` or `Unanswered`, and such a reuse takes one pass over the open calls.

**Test.** `test_resends.py`, `test_a_ref_id_keeps_the_meaning_that_it_had_at_the_call` and `test_nothing_goes_again_once_its_orders_only_id_names_another_order`.
