# An ID that was used again at another port could lead a request to the wrong order

**Found by** the model tester of the fixes for reused IDs. It is what [binding references](reused-id-redirects-open-request.md) left.

**How it showed.** A replace B of order A is invalid, and so is a replace C that names B. B is then used for a replace of Z, at another gateway or interface. A cancel of C cancels Z, 6 times of 6.
The model tester showed the same at one port where B had been an order. That is fixed: the cancel reaches no order.

**Cause.** A port hears only of its own reuses. The history shows that B is Z's, but not whether it became so before or after C came.

**Fix.** 0.2.0 had none: a gateway knows only a lagging position, and we thought that a fresh one would cost every unacked reference a trip. Only a failed request that names an unacked amendment needs it.
B is now looked up when C fails, and a miss binds C to A for good. [The primary resolves the rest](../order-names.md), and refuses a chain that leads to two orders.

**Cost.** An invalid C is answered a trip to a second site later. If the reuse [wins the race with that lookup](reuse-wins-the-lookup.md), the cancel gets `Invalid`.

**Test.** `LongChainTest.anIdThatIsUsedAgainAtAnotherPortKeepsItsMeaningHere` and the three after it. A passing test, `anIdOnTheWayThatHasSinceBeenUsedForAnOrderNamesThat`, demanded this bug where a new order took the ID.
`anIdOnTheWayThatHasSinceBeenUsedForAnOrderKeepsItsMeaning` replaces it.
