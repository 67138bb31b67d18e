# An instrument that was halted over the close shut itself the next morning

**Found by** the model tester of the manual.

**How it showed.** Opening it ran yesterday's closing call, which left it cancel-only.

**Cause.** The end of a day left calls as they were.

**Fix.** From level 7, a closing call lapses with its day. Its auction orders are cancelled, an open instrument closes, and a crossed book waits in a reopening call. The next tick does that, or the instrument's next call, uncross or change of state if it comes first.

**Rejected.** Leaving the calls in the day's own entry. The feed has one change of status for each position, and the cancels of thousands of books would be unbounded work.

**Cost.** `end-of-day` during a closing call that is still running ends it without a closing price.

**Test.** The worked case `a-halted-close-ends-with-its-day`, and the three after it.
