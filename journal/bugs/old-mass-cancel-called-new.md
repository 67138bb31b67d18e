# A mass cancel that had been answered before was not called a repeat

**Found by** the audit, twice in one flood. It was never released.

**How it showed.** `MassCancelled` had the first answer's positions and counts, minutes later, but `repeat` was not set.
After the first fix the simulator still showed it: North answers, the same ID goes to West before West has heard of that, and North's primary stops.

**Cause.** Since [the opposite fault's fix](first-mass-cancel-called-repeat.md), a gateway that had sent a request twice took its own first sending for the original.

**Fix.** A gateway gives each request a random mark, which is journaled with the sweep's start and comes back with its end. It is a repeat if the sweep has another mark.

The first fix called it a repeat if the gateway's stream had passed the sweep's start when the request came. No such guess can be exact: when the first sending's answer is lost,
a journal without marks is the same whether that sending started the sweep or another request did just before. The mark replaced that guess, the count of sendings, and an extra sending that asked the primary whose sweep it was.

**Cost.** Part of format 5: six bytes in a mass cancel's start and end. Two requests have the same mark once in 10^12.

**Test.** `MassCancelOrderTest.oneThatWasAnsweredBeforeIsARepeatThroughATakeover` and `oneThatWasJustAnsweredElsewhereIsARepeatAtAGatewayThatHadYetToHearOfIt`.
