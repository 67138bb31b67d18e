# Later calls passed a Python order for a new symbol

**Found by** the model tester of the libraries.

**How it showed.** An order for a symbol that had just been listed was sequenced after the calls that followed it.

**Cause.** The client fetched the listing first, and nothing waited for that.

**Fix.** The order leaves at once, and the gateway judges its symbol. If its shard has no cursor yet, the first logon covers its reports.

**Cost.** None.

**Test.** `test_an_order_for_a_new_symbol_keeps_its_place`.
