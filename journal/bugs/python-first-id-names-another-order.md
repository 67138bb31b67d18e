# The Python client could rewrite a `ref_id` to another order's ID

**Found by** a model that read the code, and then the model tester of names.

**How it showed.** A new A and its replace B were rejected, and A was then used for a replace of Z. A cancel of B was sent as a cancel of A. And while a replace B of A was open, an invalid B of Z turned a cancel of B into one of Z.
The model tester showed the like where the ID was used again over HTTP, which the library never sees.

**Cause.** The client named a failed action's order by its first ID, which is a guess about what the venue has.

**Fix.** A first one withdrew that ID after any reuse that the client saw. It missed the others, and lost an order after a move.
Now `ref_id` always goes as it was given, with `earlier_ids` and `first_id` behind it, and [the primary](../order-names.md) decides.

**Cost.** The library needs a gateway of 0.3.0.

**Still open.** Of a run of over 30 failed actions, the older IDs aren't sent, so a gateway that hasn't read them doesn't check them for a reuse. The request then reaches the order that the chain began with.
That is wrong if the program gave such an ID to another order over another connection, and the run went on from there. A shorter run would get Invalid.

| option | why not |
| --- | --- |
| Send every ID. | A gateway takes 32, and a request's size is bounded, while a run's length is not. |
| Leave the first ID out, or refuse the request. | A cancel would then miss its order after every long outage, with no ID reused. |
| Ask about the older IDs first. | A status query knows only the IDs of new orders. A query for any ID would be a new message. Not built. |

**Test.** `test_resends.py`, whose `test_a_long_run_of_failed_actions_is_told_whole` is expected to fail, and the web's `ChainsTest.aRequestCanTellOfActionsThatFailedAtAnotherGateway` and the one after it.
