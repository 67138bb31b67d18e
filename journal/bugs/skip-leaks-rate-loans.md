# After a skip, orders past the rate limit were rejected late for good

**Found by** a model that followed up a guess that a skip leaks a gateway's limits.

**How it showed.** A session with a rate limit closed while a resubmission was unanswered, and the core then began the shard anew.
From then on, each of that session's orders past its limit waited 400 ms on that core for its reject, ahead of the session's later orders.

**Cause.** What a resubmission takes from the allowance is a loan, and an order past the limit waits for earlier loans to end. The dropped attempt never ended its own.
The rest of the guess was wrong: the places for attempts and the credit were already given back.

**Fix.** A core forgets its loans when it drops a shard's attempts. No session is open then. Each attempt names its lender, so one that is left on another shard ends no later loan.

**Test.** `RepeatsAndRateTest.aResubmissionThatASkipHasDroppedHoldsUpNoLaterOrder`.
