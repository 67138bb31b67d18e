# The example market maker ignored busts

**Found by** a model tester.

**How it showed.** After a bust, its inventory still had the fill, so it leaned its prices against a position that it didn't hold.

**Cause.** It gave no `on_restatement`, so the client only logged the bust.

**Fix.** It undoes the fill, and quotes again after any other restatement.

**Cost.** None.

**Test.** `test_market_maker.py`.
