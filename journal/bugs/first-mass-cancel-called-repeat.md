# After a takeover, a mass cancel that was sent once was called a repeat

**Found by** the model tester who recorded clients through faults.

**How it showed.** `MassCancelled` had `repeat` set, although that very request had cancelled the order.

**Cause.** The gateway sent it again to the new primary, which had inherited the first sending and answered with a repeat. The gateway passed that on.

**Fix.** It is a repeat only if no earlier sending of this request may have been sequenced. Where the gateway can't tell, it says that it is none.

**Cost.** None.

**Test.** `MassCancelOrderTest.oneThatADeposedPrimarySequencedIsNoRepeat`.
