# A quote with a reserved ID called the standing sides cancelled, and they stayed

**Found by** the model tester of remaining leads.

**How it showed.** A cancel named an ID, which a quote that removed both sides then used. Each standing side was acked as `CANCELLED_ON_ARRIVAL`, and stayed open.

**Cause.** The reservation was treated as a refusal, under an outcome that isn't one.

**Fix.** From level 7, such a quote takes the last one's place as any does, and only its own sides are cancelled on arrival. FIX no longer calls it rejected. Ignoring the reservation would have broken the cancel's promise that the ID never trades.

**Cost.** None.

**Test.** `RequoteTest.aReservedQuoteRemovesTheSidesThatItCallsCancelled`. The random flows that compare the engine with the reference book now have such quotes.
