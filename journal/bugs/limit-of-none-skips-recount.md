# Open: a firm's limit of `none` on one account makes the operator's limit skip its recount

**Found by** the model tester of [the recount](first-limit-ignores-position.md), in one run on real processes.

**How it shows.** A firm had passed its share of counted positions, and set `none` for one account. Under the operator's later limit of 500, another account that was long 1,000 could buy 500 more, and couldn't sell 1,000.

**Cause.** `Exposures.onLimit` starts the whole firm's count from 0, and forgets that its day is unknown.

**No fix has been tried.** The books could remember that the count began late, so that the operator's next limit recounts. That changes a checkpoint's bytes.

**Test.** `PositionsTest.aLimitOfNoneOnOneAccountKeepsNoOtherFromItsRecount` is expected to fail.
