# A new epoch gave BOOK_FULL to a firm that was well under its share

**Found by** the model tester of the core.

**How it showed.** While another firm sent `ioc` orders, a firm with 40,000 of its 49,152 orders got `BOOK_FULL` for a trip to West after each election.

**Cause.** A new primary counted every 7 unmatched bytes of its journal as a resting order.

**Fix.** It reads those entries anyway before it admits anything. It now counts those that could rest, for their firms, as it does its own.

**Cost.** None known.

**Test.** `RoomTest.aNewPrimaryDoesNotCountInheritedActionsThatCannotRest`.
