# As a cut healed, a gateway called an acked order's instrument unknown

**Found by** the model tester of the clients and connectors.

**How it showed.** A symbol was listed while West was cut off, and an order on it was acked in North. As the cut healed, West gave its resubmission and a cancel a final "no such instrument".

**Cause.** A gateway took its listings and accounts for complete as soon as it could reach a primary. But it hears of them from the replica that it follows, which was still catching up.

**Fix.** They count as complete once that replica and the stream have reached the position that the primary had when it came into reach (`Replicas.isCurrent`).

**Cost.** After a takeover or a cut, a mistyped symbol or account gets a retryable reject for a little longer.

**Test.** `LaggingSourceTest.backInTouchItKnowsAllListingsOnlyOnceItHasCaughtUp`.
