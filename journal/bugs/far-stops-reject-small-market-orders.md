# Far stops made an idle venue reject small market orders

**Found by** the model tester of the core.

**How it showed.** Twenty books each held 20,000 stops at half the price. With one site down, 71% of one-lot market sells got `OVERLOAD`, at 200 a second.

**Cause.** [The bound on unmatched work](iceberg-sweeps-stall-shard.md) judged by its limit alone whether an order reaches a stop, so every market order paid for all of a book's stops. It also judged expiries by the machine's own clock.

**Fix.** `BookWeight` keeps the quantity that rests ahead of each side's nearest stop. An order pays for stops only if it and the book's unmatched actions could take more than that. Expiries go by the clock that two sites agree on.

The primary doesn't know the size of an order that is about to be cancelled or to expire, so it counts the book's average. Counting the largest would bring the rejects back wherever one order is large.
So this is an estimate. An order just behind a mass cancel, or behind the cancel of a book's one large order, can set off stops that it has not paid for. One just behind a new nearest stop, or a large replace, may still pay for stops that it doesn't reach.

**Cost.** Three more sums for each change to an order, and a look through the levels when the nearest stop changes. Neither was measured.

**Test.** `WorkRoomTest`, and `HeavyOrdersTest.aFastClockOnThePrimaryChargesNoExpiries`.
