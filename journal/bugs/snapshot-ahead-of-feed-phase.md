# A snapshot showed a call's phase before the feed did

**Found by** the simulator, with seed 535, after an unrelated fix had changed its course.

**How it showed.** A band held an opening call, and was widened. A snapshot just afterwards said `opening`, while the feed up to that position said `held`. They agreed a few entries later.

**Cause.** A position has one change of status at most, so the phase that a wider band brings is told by a later entry. The snapshot read the books' own phase.

**Fix.** From level 7 a snapshot says `held` until the feed has told another phase, by that entry or any other.

**Cost.** None.

**Test.** `ReleasedCallTest`.
