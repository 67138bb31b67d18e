# A flooding session's cancels of open orders were rejected

**Found by** a model tester, on real processes at a load average over 200, before 0.6.0 was released.

**How it showed.** Four sessions each kept 40,000 resent cancels unanswered, and placed and cancelled orders among them. Five cancels of open orders got `OVERLOAD`. One answer took 2.8 s by the client's clock.

**Cause.** A paced session's cancels stood in one line, and the gateway couldn't tell them apart. When the primary refused fewer than came, the line grew to 1.1 s, and its head was dropped whatever it named. So was whatever came once the firm had its share of the gateway's places.
The 2.8 s were not reproduced. The client's clock includes its own Python threads and its socket, and on a less starved machine the same script's longest wait was 1.6 s.

**Fix.** The gateway asks a replica which of the waiting cancels name open orders, and those leave the line. Only one that is known not to is dropped early, and those leave half of the places free. See [pacing](../pacing.md#the-second-round-pace-only-what-is-not-open).

The tester's script then had all 23 cancels of open orders carried out, at a load average of 89, and its longest wait was 1.5 s. It had not shown the bug again before the fix either, on a less starved machine.

**Cost.** Three new messages between gateways and replicas. A flood costs the nearest replica's matcher one search of its index for each cancel.

**Tests.** `ResentCancelsTest.noCancelOfAnOpenOrderIsRejectedOrWaitsForTheDisk` and `PacingTest`.
