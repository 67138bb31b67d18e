# Open: after reboots, reports "from now" can start before the logon

**Found by** the simulator, in about 1 seed of 300.

**How it showed.** A session logs on with no cursor at a cut-off gateway. Every engine that had the shard's latest entries then reboots. The session also gets some reports from before its logon. None is lost.

**Cause.** [The start is dated by monotonic clocks](../session-records.md), and none that saw those entries is left.

**Tried.** The time of day was the first version's fallback, and lost fills under a wrong clock.

**Left to try.** The time that two sites agree on, for the time that a machine was off.

**Test.** `SeedsTest.inNoneOfThoseDoRebootsMakeReportsStartEarly` is expected to fail whenever a seed meets it.
