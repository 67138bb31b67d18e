# The Python client could rewrite a `ref_id` to another order's ID

**Found by** a model that read the code, and then the model tester of names.

**How it showed.** A new A and its replace B were rejected, and A was then used for a replace of Z. A cancel of B was sent as a cancel of A. And while a replace B of A was open, an invalid B of Z turned a cancel of B into one of Z.
The model tester showed the like where the ID was used again over HTTP, which the library never sees.

**Cause.** The client named a failed action's order by its first ID, which is a guess about what the venue has.

**Fix.** A first one withdrew that ID after any reuse that the client saw. It missed the others, and lost an order after a move.
Now `ref_id` always goes as it was given, with `earlier_ids` and `first_id` behind it, and [the primary](../order-names.md) decides.

**Cost.** The library needs a gateway of 0.3.0. Of a run of over 30 failed actions, the older IDs aren't sent, so the venue doesn't check them for a reuse. An ID that isn't sent can't lead to another order, and the chain still ends at its own first ID.

**Test.** `test_resends.py`, and the web's `ChainsTest.aRequestCanTellOfActionsThatFailedAtAnotherGateway` and the one after it.
