# A FIX status request called a live quote rejected

**Found by** the model tester of remaining leads.

**How it showed.** A session asked for the status of a fill's ClOrdID, which was a QuoteID. It got OrdStatus 8 and CumQty 0.

**Cause.** FIX treated the status `QUOTE` as an unknown order.

**Fix.** The answer is a BusinessMessageReject which says that the ID is a quote's. No OrdStatus would be true, since the ID stands for two sides, and a side that the quote kept has an earlier ID.

**Cost.** None.

**Test.** `QuoteIdsTest.aStatusRequestIsToldThatItNamesAQuote`.
