# A session with no cursor could be given one from before its logon

**Found by** two model testers of the last fixes, each by itself. [Sharing one search](start-searches-hold-cancels.md) caused it.

**How it showed.** Two sessions logged on with no cursor, some time apart, at a cold gateway that was cut off. For about 3 s after the heal, the later one's heartbeats had the position of the earlier one's logon. Resuming from that gave it fills from before its own logon, 20 times of 20. An unbroken connection is right, and nothing is lost.

**Cause.** Every reader starts at the earliest place, and only the gateway knows to skip what is from before its logon.

**Fix.** Each reader gets its own position, [from the replicas](../session-records.md#from-now) or from a search whose pages serve all that wait. Nothing is skipped afterwards.

**Cost.** Logons that lie far apart in a busy history need pages of their own.

**Test.** `FromNowTest.noneOfACrowdIsGivenACursorFromBeforeItsLogon`.
