# A request's waits added up to over 2 s

**Found by** a model's review of the design, and for lists by a model tester, once.

**How it showed.** A binary cancel that had waited 0.7 s in its socket then waited the full 1.5 s for a silent primary. A list of open orders could wait 15 s for a busy replica to begin it.

**Cause.** Each layer started a clock of its own.

**Fix.** [One deadline for each request](../deadlines.md).
At first it counted only 0.45 s of a wait in the socket, so one of over 0.9 s still ended late. And queries for trading status, depth, trades and fills kept clocks of their own. Both are fixed.

**Cost.** A request that has waited 0.75 to 1.8 s has less time for its ack, down to 0.55 s.

**Test.** `WaitedCancelTest`, `UnboundedPipelineTest.aWaitInTheSocketAndOneForASilentPrimaryDoNotAddUp` and `QueriesTest.aListThatABusyReplicaHasNotBegunIsRejectedInTime`.
