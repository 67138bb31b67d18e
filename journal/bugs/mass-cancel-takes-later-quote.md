# A mass cancel took a quote that was sent after it

**Found by** the model tester of remaining leads.

**How it showed.** A quote at unchanged prices followed a mass cancel of its account. Both sides were acked as rested, and then cancelled.

**Cause.** The quote kept the older orders, which the sweep under way still covered.

**Fix.** From level 7, a side that any sweep covers is replaced and not kept. That also holds for a disconnect, a block and the end of a day. Cancelling every quote at a sweep's start would have put unbounded work into one entry.

**Cost.** While a sweep runs, a kept side costs up to four lookups. `halyard check` sees neither every sweep nor the level, so it takes the venue's word that such a side was replaced, and also accepts level 6's quotes. The simulator's reference book takes neither.

**Test.** `RequoteTest.aSideThatASweepCoversIsNotKept`.
