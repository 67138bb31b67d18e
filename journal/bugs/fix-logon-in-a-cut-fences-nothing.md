# Two FIX connections both traded on a shard that was away at the later logon

**Found by** a model tester, on real processes.

**Cause.** [Generations](../generations.md) were taken once, before the Logon's answer. A shard that answered later had none for the connection's life.

**First fix.** Once that shard had the mark, the gateway sent a TestRequest, and took a generation there at its answer. But of two programs that both stayed connected, the one whose mark arrived last won.

**Fix.** A logon has one generation for all shards, from the [ranks](../generations.md#ranks) of those that answer.

**Test.** `MoveTest`.
