# A Python cancel ended another sender's order

**Found by** a model tester.

**How it showed.** An order and its replace were rejected in a move. Another order with that ID was placed over HTTP, on the same session. A cancel that named the replace ended it. 0.5.0 did the same.

**Cause.** The client took any ack of an ID for its own order's. The stories' test hid that, since its other sender's order had no report.

**Fix.** If every call of an order has failed, an ack of its ID is another order's. The exception is one from an earlier holder of the session, which the program was resubmitting.

**Cost.** None.

**Test.** `test_chain_stories.py`, which now sends that report, and `test_chains.py`.
