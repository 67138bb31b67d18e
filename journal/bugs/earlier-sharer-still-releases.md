# An earlier sharer could still end a confirmed guard

**Found by** a model tester, before feature level 9 was released.

**How it showed.** A sharer without the option logged on. Another client was shown `guarded`, ordered and died. The sharer's first order released the guard if a holder had sent a Barrier meanwhile, or if the guard had once ended and an order had put it back.

**Cause.** The logon was compared with the session's mark, which a new generation clears. And a repeated request journaled nothing if an order had already restored its period, so nothing confirmed that guard.

**Fix.** The guard keeps the position that confirmed it (`GuardScope.confirmedAt`). Any request confirms it if its client is there and finds its own period in force. A repeat is journaled if the guard is unconfirmed.

Level 8 doesn't keep where a guard was asked for. So at the raise, each gateway confirms its connected clients' guards as of what it knew when they asked.
Simply asking again was weighed. A successor that had logged on between the request and the raise would then release nothing, and lose orders that it should keep.

**What remains.** Level 8's rule still holds if the client left before the raise, or if nothing was journaled on that shard between the sharer's logon and the request.

**Cost.** A few bytes for each guard in a checkpoint. One entry when an order has put a guard back, and one for each guard at the raise.

**Test.** `SeenGuardTest.anEarlierSharerReleasesNothingAfterAHoldersBarrier` and `norOnceAnOrderHasTakenTheGuardBack`. `RaisedGuardTest.anEarlierSharerReleasesNoGuardFromBeforeTheRaise` and `butOneThatCameBetweenTheRequestAndTheRaiseDoes`.
