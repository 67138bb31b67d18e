# A replace was called ambiguous though the one that it named was accepted

**Found by** the [simulator's text clients](../text-simulator.md), in seed 378.

**How it showed.** An amendment A failed at one gateway, and was sequenced through another. Before the first had heard of that, it read B, which named A, and C, which named B. B was acked, and C was `Invalid`.

**Cause.** B's own list dated the name A, which proved that A's use came first. In C's list the same name had only a position, and that lagged.

**Fix.** A link that named a failed amendment keeps its date in later lists. Doing so for a failed new order too was tried, and `aFailedOrdersIdThatIsUsedAgainLeadsToNoOrder` failed.

**Cost.** More lists depend on [a date](rival-takes-id-in-flight.md).

**Test.** `LongChainTest.aPipelineMayBeginWithAFailedIdThatHasJustBeenResentElsewhere`.
