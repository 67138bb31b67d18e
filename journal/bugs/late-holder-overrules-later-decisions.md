# A new holder's late request overruled what was decided after it had left

**Found by** a model tester, before feature level 9 was released.

**How it showed.** A holder asked for cancel-on-disconnect at a gateway that was cut off, and left. Elsewhere a sharer then set a longer period, or released the guard, or let it run out. When the cut ended, the request cancelled orders that had been placed since.

**Cause.** The request's generation was journaled first, and that cleared the session's mark, so the request was never late. A generation gives an order among holders only.

**Fix.** A new generation clears only what holders decided. At first one bit of the mark said so, and [that was not enough](holders-mark-hides-sharers.md).

**Test.** `SeenGuardTest.aNewHoldersLateRequestOverrulesNothingThatSharersDidAfterIt`. `GuardPromises` had excused this case, and no longer does.
