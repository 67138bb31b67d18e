# Two FIX connections both traded on a shard that was away at the later logon

**Found by** a tester, on real processes.

**Cause.** [Generations](../generations.md) were taken once, before the Logon's answer. A shard that answered later had none for the connection's life.

**Fix.** Once that shard has the mark, the gateway sends a TestRequest, and takes the generation at its answer (`LateGeneration`).
Taking it at once would let a connection that its client has left outrank the next. Logging the session out would be exact too, but would interrupt its trading on the other shards.

**Cost.** That shard's first requests wait for one round trip, or 0.4 s at most. Until the answer, only the fence applies.
If two programs both stay connected, the one whose mark reached that shard last wins there, though it may have logged on first.

**Test.** `MoveTest`.
