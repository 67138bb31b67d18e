# A FIX order for the close sold in a circuit breaker's auction

**Found by** the model tester of the remaining caveats.

**How it showed.** A sell with TimeInForce 7 arrived during an interruption, and sold 500 at 90 when that ended.

**Cause.** TimeInForce 2 and 7 both meant whichever auction was under way.

**Fix.** From level 7, a new auction order may name its kind of call, and gets `REFUSED_PHASE` in another. 7 names a closing call, and 2 an opening or a reopening. The order needn't keep the kind, since [a call of another kind cancels it](closing-order-fills-next-morning.md).

**Cost.** One byte for each such order. Before the raise the kind is dropped, by a gateway for an engine of 0.3.0, and by a primary for its journal.

**Test.** The order `at-the-close` in FIX's `MarketTest`, and the random flows of `RulebookTest`.
