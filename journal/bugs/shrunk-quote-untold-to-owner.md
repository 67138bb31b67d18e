# A session wasn't told when another's quote shrank its side

**Found by** the model tester of remaining leads.

**How it showed.** A second session quoted 4 in place of 10, at the same price. The bid stayed the first session's, which heard nothing.

**Cause.** A kept side was told of only in the new quote's ack.

**Fix.** From level 7 it also gets a cut, if it shrinks and is another session's. Restatements have the new reason `requote`. Over FIX, quoting still makes no ExecutionReport.

**Cost.** The public feed has that side's resize twice, with the same quantity.

**Test.** `RequoteTest.onlyAnotherSessionsShrinkingIsACut` and `OrderTypesTest.aSessionHearsWhenAnothersQuoteShrinksItsSides`.
