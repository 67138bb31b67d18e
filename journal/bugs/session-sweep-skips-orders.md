# A sweep of one session ended while its orders still rested

**Found by** the property test of views, and by the model tester of the engine's fixes. The fix for [disconnect-late-on-large-books](disconnect-late-on-large-books.md) caused it, so no release had it.

**How it showed.** During a session's mass cancel, one of its orders was replaced and filled completely. The answer was final, yet 500 covered orders still rested, and another firm traded with five.

**Cause.** The sweep stepped onto the replaced order, which was then freed without a word to the views. A new order took its record, and the sweep followed that into another session's list.

**Fix.** The views are told before a withdrawn order is discarded.

**Cost.** One more call for each such order. Speed was not measured.

**Test.** `OrderViewTest`.
