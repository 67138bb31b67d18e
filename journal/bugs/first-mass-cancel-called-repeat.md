# After a takeover, a mass cancel that was sent once was called a repeat

**Found by** the model tester who recorded clients through faults.

**How it showed.** `MassCancelled` had `repeat` set, although that very request had cancelled the order.

**Cause.** The gateway sent it again to the new primary, which had inherited the first sending and answered with a repeat. The gateway passed that on.

**Fix.** The journal says [which request started a sweep](old-mass-cancel-called-new.md). The first fix counted the sendings that might have been sequenced, and so called some repeats new.

**Cost.** That of the mark.

**Test.** `MassCancelOrderTest.oneThatADeposedPrimarySequencedIsNoRepeat`.
