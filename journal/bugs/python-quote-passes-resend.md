# A Python quote passed an order in doubt

**Found by** the model tester of the libraries.

**How it showed.** During a takeover, a quote was sequenced ahead of an earlier order of its account and instrument.

**Cause.** A mass quote belonged to no book in `Overtaking`.

**Fix.** It belongs to every book that it names.

**Cost.** The whole mass quote is rejected while any of its books has an action in doubt.

**Test.** `test_a_quote_is_rejected_while_an_order_of_its_book_is_in_doubt`.
