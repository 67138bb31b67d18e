# A lost listing stopped a Python client's whole feed

**Found by** the model tester of feeds.

**How it showed.** A recovery lost one subscribed symbol. The listener heard nothing more of the others.

**Cause.** The client sent the same refused list for ever.

**Fix.** After a refusal it reads the listing, and subscribes to the symbols that are there. It looks for the others every 5 s, and starts with new snapshots when one is back.

**Cost.** That look, while a symbol is missing.

**Test.** `test_lost_listing.py`.
