# An invalid FIX order with a quote's ID was in doubt for ever

**Found by** the model tester of FIX orders.

**How it showed.** An order off the tick had a ClOrdID that a MassQuote had used. Each attempt got `IN_DOUBT`.

**Cause.** An invalid request with a used ID gets that ID's first reports. A quote has none, so nothing answered it.

**Fix.** It gets a final BusinessMessageReject, as a valid order with that ID does. So does an invalid cancel or replace.

**Cost.** None.

**Test.** `QuoteIdsTest.anInvalidRequestGetsAFinalAnswer`.
