# A successor that logged on at a lagging gateway never released the guard

**Found by** a model tester, before feature level 9 was released.

**How it showed.** A guarded client left. A sharer without the option then logged on at a gateway that was cut off. After the cut its first order was acked, and the client's orders were still cancelled.

**Cause.** The logon was placed by what its gateway knew, which lay before the client's request. So it was taken for [an earlier sharer](order-in-doubt-ends-guard.md).

**Fix.** A core notes when it has had no status from a primary for one and a half takeover timeouts (`PrimarySilences`). A logon in such a silence counts from where the primary was just after it.
That holds only for an order that reaches the gateway afterwards, since an earlier one may be a closed sharer's.
An earlier one used to be placed by what was known, which cancelled a successor's guarded orders after silences of about 0.2 to 0.7 s. It now says that its place is not sure. If the place would decide, the primary rejects it, and only a client that lives sends it again.
Placing every open connection by its order was weighed, but then any sharer that stood by would release.

**What remains.** Positions can't order a logon in a cut against a request in the same cut. The logon is taken for the later, so the orders stay.

A logon at a gateway that is behind by less than a silence, 180 ms by default, is still placed by what was known. So a successor that logs on that soon after its predecessor's request releases nothing.
Its gateway sees just the same if the logon came a moment before the request, and that one must not release. Only a logon that waits for every shard's primary could tell them apart.

**Cost.** A few stores for each status, and a small list for each logon. An order that is not its connection's first on the shard pays one comparison at the primary. A sharer's first order may be rejected once, if it follows its logon at once and the session's guard is newer than its gateway knew.

**Test.** `SeenGuardTest.aSuccessorThatLogsOnAtALaggingGatewayReleases`, for a cut and a freeze, `evenIfItsFirstOrderIsReadInTheSilence` and `oneThatLoggedOnThereBeforeTheCutDoesNot`. `orIfTheGatewayIsOnlyAMomentBehind` is expected to fail.
