# After `recover`, an auction uncrossed before `--open`

**Found by** the model tester of recovery.

**How it showed.** A call's time ran out during the outage. It uncrossed as the era began, and filled an order whose cancel had been lost.

**Cause.** The bar on trading comes with the era's start record, and `Ticker` began before that was matched.

**Fix.** `Ticker` waits until its epoch's start is matched. `auction uncross` also refuses a shard that is barred.

**Cost.** A new primary's first tick waits for one commit.

**Test.** `RecoverFromWestTest.aCallWhoseTimeHasRunOutWaitsForTheOpening`.
