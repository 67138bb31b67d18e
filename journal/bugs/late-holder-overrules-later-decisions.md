# A new holder's late request overruled what was decided after it had left

**Found by** a model tester, before feature level 9 was released.

**How it showed.** A holder asked for cancel-on-disconnect at a gateway that was cut off, and left. Elsewhere a sharer then set a longer period, or released the guard, or let it run out. When the cut ended, the request cancelled orders that had been placed since.

**Cause.** The request's generation was journaled first, and that cleared the session's mark, so the request was never late. A generation gives an order among holders only.

**Fix.** The mark says whether a holder's request or release made it, and a new generation clears no other kind (`GuardMarks.lasting`).
Two marks were weighed. A sharer's would then outlive a holder's request that had seen it, and make every later carried request stale.

**Cost.** One bit of the mark, from level 9. A [carried request](carried-guard-misses-after-any-sharer.md) has seen nothing, so it is now stale behind such a mark.

**Test.** `SeenGuardTest.aNewHoldersLateRequestOverrulesNothingThatSharersDidAfterIt`. `GuardPromises` had excused this case, and no longer does.
