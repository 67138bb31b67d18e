# A firm's limit of `none` on one account made the operator's limit skip its recount

**Found by** the model tester of [the recount](first-limit-ignores-position.md), in one run on real processes. No release had it.

**How it showed.** A firm had passed its share of counted positions, and set `none` for one account. Under the operator's later limit of 500, another account that was long 1,000 could buy 500 more, and couldn't sell 1,000.

**Cause.** `Exposures.onLimit` started the whole firm's count from 0, and forgot that its day was unknown. So the firm's own later limits ignored its positions too. It also ended a recount that was under way.

**Fix.** Only a recount or the end of the day makes the day known. Until then a limit of `none` is taken, and every other is declined, whoever sets it. A checkpoint already had room for a firm that both has a limit and has passed its share.

**Cost.** Such a firm can no longer get a limit of its own by way of `none`. That limit would have counted from 0.

**Test.** `PositionsTest.aLimitOfNoneOnOneAccountKeepsNoOtherFromItsRecount`, `norDoesItEndARecountThatHasBegun` and `aFirstLimitThatCannotKnowTheDayIsDeclinedUntilItEnds`.
