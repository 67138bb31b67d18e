# An earlier sharer could still end a confirmed guard

**Found by** a model tester, before feature level 9 was released.

**How it showed.** A sharer without the option logged on. Another client was shown `guarded`, ordered and died. The sharer's first order released the guard if a holder had sent a Barrier meanwhile, or if the guard had once ended and an order had put it back.

**Cause.** The logon was compared with the session's mark, which a new generation clears. And a repeated request journaled nothing if an order had already restored its period, so nothing confirmed that guard.

**Fix.** The guard keeps the position that confirmed it (`GuardScope.confirmedAt`). Any request confirms it if its client is there and finds its own period in force. A repeat is journaled if the guard is unconfirmed.

**Still open.** A guard from level 8 is unconfirmed until a client asks again or logs on again with the option. Until then any connection's first order without the option releases it, as at level 8.
Gateways could ask again at the raise. But a successor that had logged on between the first request and the raise would then release nothing, and lose orders that it should keep.

**Cost.** A few bytes for each guard in a checkpoint, and one entry when an order has put a guard back.

**Test.** `SeenGuardTest.anEarlierSharerReleasesNothingAfterAHoldersBarrier` and `norOnceAnOrderHasTakenTheGuardBack`. `RaisedGuardTest.anEarlierSharerReleasesNoGuardFromBeforeTheRaise` is expected to fail.
