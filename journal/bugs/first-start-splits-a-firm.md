# A first start on two venue files left a venue that accepted neither

**Found by** a model tester of sessions.

**How it showed.** South's file spelt one firm differently. The journals had it under both names, and every node that started then exited, on either file.

**Cause.** Each shard took its first firms from whichever gateway came first.

**Fix.** Only shard 0 begins [the directory](../directory.md), and the others copy it. No node exits over its file's firms or instruments, which it no longer obeys.

**Cost.** The first start needs a primary on every shard.

**Test.** `DirectoryTest.aFirstStartOnTwoFilesGivesEveryShardTheSameOne`.
