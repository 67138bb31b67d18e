# Open: a session with no cursor can be given one from before its logon

**Found by** two model testers of the last fixes, each by itself. [Sharing one search](start-searches-hold-cancels.md) caused it.

**How it showed.** Two sessions logged on with no cursor, some time apart, at a cold gateway that was cut off. For about 3 s after the heal, the later one's heartbeats had the position of the earlier one's logon. Resuming from that gave it fills from before its own logon, 20 times of 20. An unbroken connection is right, and nothing is lost.

**Cause.** Every reader starts at the earliest place, and only the gateway knows to skip what is from before its logon.

**Fix.** None; it was found too late for a tested change. To try: give no position until the reader has passed `skipsUpTo` or has had a report. The search was kept, since without it such sessions lost fills, and without sharing it a crowd held cancels up.

**Cost.** None, since nothing was changed.

**Test.** `FromNowTest.noneOfACrowdIsGivenACursorFromBeforeItsLogon`, which is expected to fail.
