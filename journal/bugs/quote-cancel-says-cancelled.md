# A QuoteCancel with its quote's ID was acknowledged as cancelled

**Found by** the model tester of FIX orders.

**How it showed.** A QuoteCancel had the QuoteID of the quote that it meant. It got QuoteStatus 1, and both sides stayed in the book.

**Cause.** A used ID gets its first answer, but QuoteStatus came from the new message's type.

**Fix.** It comes from the entries that were sequenced. So that QuoteCancel gets the quote's 0 again, and a MassQuote with a QuoteCancel's ID gets 1.

**Cost.** None.

**Test.** `QuoteIdsTest.aRepeatHasTheQuoteStatusOfWhatWasSequenced`.
