# Open: an ID that is used again at another port can lead a request to the wrong order

**Found by** the model tester of the fixes for reused IDs. It is what [binding references](reused-id-redirects-open-request.md) left.

**How it shows.** A replace B of order A is invalid, and so is a replace C that names B. B is then used for a replace of Z, at another gateway or interface. A cancel of C cancels Z, 6 times of 6.
The tester showed the same at one port where B had been an order. That is fixed: the cancel reaches no order.

**Cause.** A port hears only of its own reuses. The history shows that B is Z's, but not whether it became so before or after C came.

**Fix.** None. Holding B's position against C's would need the shard's true position when C came, and a gateway knows only a lagging one. An ID that had just been acked elsewhere would then lose to an old note,
which is the likelier case and [was shown to cancel wrong orders](outdated-duplicate-overrules-venue.md). A fresh position would cost every unacked reference a trip to a second site, and an invalid request may have no shard.
A client is safe if it gives a failed request's ID to no other order, or does so at the same port.

**Cost.** None, since nothing was changed.

**Test.** `LongChainTest.anIdThatIsUsedAgainAtAnotherPortKeepsItsMeaningHere`, which is expected to fail.
