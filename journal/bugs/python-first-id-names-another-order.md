# The Python client could rewrite a `ref_id` to another order's ID

**Found by** a model that read the code, and then the model tester of names.

**How it showed.** A new A and its replace B were rejected, and A was then used for a replace of Z. A cancel of B was sent as a cancel of A. And while a replace B of A was open, an invalid B of Z turned a cancel of B into one of Z.
The model tester showed the like where the ID was used again over HTTP, which the library never sees.

**Cause.** The client named a failed action's order by its first ID, which is a guess about what the venue has.

**Fix.** A first one withdrew that ID after any reuse that the client saw. It missed the others, and lost an order after a move.
Now `ref_id` always goes as it was given, with `earlier_ids` and `first_id` behind it, and [the primary](../order-names.md) decides.

**Cost.** The library needs a gateway of 0.3.0.

**Long runs.** A gateway takes 32 IDs. Of a run of over 30 failed actions the older IDs were left out, so the request reached the chain's first order even if one of them had gone to another.
The client now asks about them first, 30 at a time, with a cancel of an order that never existed (`id_checks.py`). An ack clears those IDs. After Invalid they stay for the request itself to tell, since one may be its own order's.
An ID that the reports show to be its own order's needs no check.

| option | why not |
| --- | --- |
| Send every ID. | A request's size is bounded, while a run's length is not. |
| Leave the first ID out, or refuse the request. | A cancel would then miss its order after every long outage, with no ID reused. |
| Ask by a status query. | It knows only the IDs of new orders. A query for any ID would be a new message. |

**Their cost.** Each check takes a round trip and a journal entry, which the firm's other readers see as a `reserved` cancel. A replace or reduce is rejected if a later call is sent during its check.
A sound chain gets Invalid if over 30 IDs stay uncleared, or after 32,768 failed actions in a row.

**Test.** `test_resends.py`, `test_long_chains.py`, the first test of `test_cluster.py`, and the web's `ChainsTest.aRequestCanTellOfActionsThatFailedAtAnotherGateway` and the one after it.
