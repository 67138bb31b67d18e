# In a cut, a program's grace period outlasted its successor's

**Found by** a model tester, on real processes.

**How it showed.** A program moved to a cut-off gateway with its next generation, asked for 3 s of grace, and ended. Its successor logged on there, could get no rank, asked for 10 minutes, and ended too.
The orders were cancelled within 6 s of the cut's end. With a long period and then a short one, they stayed open.

**Cause.** A gateway keeps one [owed request](option-at-logon-never-armed.md) for a session's closed connections, and `ShardLease.keepLatest` chose it by generation.
A request without one counts under the holder that the gateway has read from the shard, which is below a generation that the shard has yet to hear of.

**Fix.** A connection without a generation that was present after the other takes its place: its period is sent under the other's generation.
One thread saw both leave, so a counter orders them, and no clock does. Between two that have generations, the higher still wins.

| option | verdict |
| --- | --- |
| Keep the later request as it is. | Not built. The primary refuses it if the earlier generation got through and only the confirmation was lost. |
| Order the two by their requests, or by their closes. | Not built. A sharer would override a holder that stayed longer, or a dead program's late close its successor. |
| **Order them by when each was last present.** | Chosen. With no cut, a sharer's period also holds only once the holder has left. |

**Cost.** 16 bytes for each connection that has a generation or a period, on each shard. Orders pay nothing.

**What that left.** Requests were compared as their connections closed. If one of the two was silent but still open when the cut ended, the one with the generation won.
From feature level 9, a core [sends one request for each session](../seen-guards.md), and picks its period as it sends it.

**Test.** `OwedGuardTest.oneThatHadNoRankFollowsAnEarlierOneAtItsGateway`, `butNotAHolderThatStayedLonger` and `andOneThatIsSilentButStillOpen`.
