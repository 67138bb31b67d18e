# A successor that logged on at a lagging gateway never released the guard

**Found by** a model tester, before feature level 9 was released.

**How it showed.** A guarded client left. A sharer without the option then logged on at a gateway that was cut off. After the cut its first order was acked, and the client's orders were still cancelled.

**Cause.** The logon was placed by what its gateway knew, which lay before the client's request. So it was taken for [an earlier sharer](order-in-doubt-ends-guard.md).

**Fix.** A core notes when it has had no status from a primary for one and a half takeover timeouts (`PrimarySilences`). A logon in such a silence counts from where the primary was just after it.
That holds only for an order that reaches the gateway afterwards, since an earlier one may be a closed sharer's.
Placing every open connection by its order was weighed, but then any sharer that stood by would release.

**What remains.** Positions can't order a logon in a cut against a request in the same cut. The logon is taken for the later, so the orders stay.
A logon in a shorter silence is still placed by what was known, and so is one whose first order is read in the silence and then acked.

**Cost.** A few stores for each status, and a small list for each logon. An order that is not its connection's first on the shard does no more work.

**Test.** `SeenGuardTest.aSuccessorThatLogsOnAtALaggingGatewayReleases`, for a cut and a freeze, and `oneThatLoggedOnThereBeforeTheCutDoesNot`.
