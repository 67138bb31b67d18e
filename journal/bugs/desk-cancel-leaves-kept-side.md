# `desk cancel` said that a quote was cancelled, and its kept side then traded

**Found by** the model tester of the operator's tools.

**How it showed.** A quote of 99/102 followed one of 99/101. The desk cancelled the second, and the bid stayed.

**Cause.** A side that keeps its place keeps its earlier ID, and the desk went only by the given one.

**Fix.** The shard says from the quote's own events which of its sides are open, and the desk cancels each by its order ID.

**Cost.** Two more queries for each `desk cancel`.

**Test.** `DeskCancelTest`.
