# A mass cancel that had been answered long before was not called a repeat

**Found by** the audit, twice in one flood. It was never released.

**How it showed.** `MassCancelled` had the first answer's positions and counts, minutes later, but `repeat` was not set.

**Cause.** Since [the opposite fault's fix](first-mass-cancel-called-repeat.md), a gateway that had sent a request twice took its own first sending for the original.

**Fix.** It is also a repeat if the gateway's stream had passed the sweep's start when the request came.
If that stream was still behind the original, and the gateway had to send the request twice, it still can't tell, and says that it is none.

**Cost.** None.

**Test.** `MassCancelOrderTest.oneThatWasAnsweredBeforeIsARepeatThroughATakeover`.
