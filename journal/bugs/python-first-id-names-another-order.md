# The Python client could rewrite a `ref_id` to another order's ID

**Found by** a model that read the code. It was shown against a scripted gateway.

**How it showed.** A new A and its replace B were rejected, and A was then used for a replace of Z. A cancel of B was sent as a cancel of A. And while a replace B of A was open, an invalid B of Z turned a cancel of B into one of Z.

**Cause.** The client names a failed action's order by its first ID. It withdrew that ID only from the calls that were open when it was used again, and it forgot that an earlier use of an ID may still be sequenced.

**Fix.** All uses that go back to one share a flag, which says whether their first ID still holds. Without it the `ref_id` goes as it was given, and [the venue](../order-names.md) decides.

**Cost.** None. A reuse no longer takes a pass over the open calls.

**Test.** `test_resends.py`, `test_a_later_call_is_not_given_a_first_id_that_has_gone_to_another_order` and the one after it.
