# An order for the closing auction filled in the next opening

**Found by** the model tester of the manual.

**How it showed.** An instrument was halted during its closing call. A buy with no limit survived `end-of-day`, and filled the next morning.

**Cause.** Only an uncross cancelled auction orders. A call could also be replaced, or outlive its day.

**Fix.** From level 7, a call of another kind cancels the auction orders of the one that it replaces. A closing call [lapses with its day](halt-over-close-shuts-next-day.md), which cancels them too.

**Cost.** A closing call that takes over an interruption cancels its auction orders, among them stops with no limit that were triggered in it.

**Test.** The worked cases `another-kind-of-call-is-another-auction` and `a-halted-close-ends-with-its-day`.
