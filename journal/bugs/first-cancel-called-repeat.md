# After a takeover, a cancel that was sent once was called a repeat

**Found by** the model tester of the core.

**How it showed.** With 1,000 cancels a second through West and the primary frozen now and then, a few in each run were first answered with `repeat` and no `Original`. Their outcomes were right.

**Cause.** The gateway sends a cancel in doubt again to the next primary. If the old one had sequenced it, the new one's repeat could come before the stream showed that. Only the stream's path knew an original.

**Fix.** Each attempt remembers its primary's position when it was first sent. The repeat of a cancel in doubt is original if it is the same session's, and lies past both that position and the gateway's stream.
Of several attempts with one ID, only the first to be answered is.

Ignoring such a repeat until the stream answers was ruled out: if the ID really had been used, the stream brings nothing.

**Cost.** None. As on the stream's path, a use of the ID by another connection of the same session, so recent that this gateway had not heard of it, counts as this one.

**Test.** `DoubtfulCancelTest`.
