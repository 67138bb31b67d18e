# A reuse that looked like a resend redirected an earlier amendment

**Found by** the simulator's text clients, in seed 13.

**How it showed.** A pipeline had an amendment B, and C that named B. Then came a request that took live order Z's ID by mistake and named C, and a cancel that took B's ID and named Z.
The cancel passed the others, and C reached Z.

**Cause.** A request waits for earlier ones with its ID only if it means another order. The gateway didn't know that Z was in use, so by its notes both chains had one root.

**Fix.** A request that names another ID than the earlier one did is a reuse, whatever its root.

**Cost.** Such a cancel waits for those answers even if it does mean the same order.

**Test.** `LongChainTest.aCancelThatTakesAnIdByWayOfALiveOneDoesNotPassThoseThatNamedIt`.
