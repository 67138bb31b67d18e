# After a second logon, a new fill waited behind the session's whole history

**Found by** a model tester, on real processes.

**How it showed.** A Python client that moved before it had heard a shard got a fill 7 s late, behind 300,000 old orders.

**Cause.** It could only ask for that shard from its start.

**Fix.** `StartFrom` names [the first logon's moment](../session-records.md#from-now), and the replicas give its position.

**Cost.** Released libraries still replay.

**Test.** `FromNowTest.orFromAnEarlierLogonThatItNames`.

The timelines have since been [replaced](../clocks.md), and their tests with them.
