# A replaced program went on trading on other shards

**Found by** the model tester of the libraries.

**How it showed.** A later program traded on shard 0. The earlier one, at another gateway, had all its orders acked on shard 1.

**Cause.** A primary ended a passed connection only if that had cancel-on-disconnect, or sent it an action.

**Fix.** Every primary already knows of all the session's connections, so the one that journals the higher generation now ends them all. One that was cut off is ended when its gateway names it again.

Not built: journaling the generation on every shard. It would add an entry on each for every move, and help only a program that can't reach the shard where its successor acts.

**Cost.** Until its gateway reaches that shard, the earlier program can trade on the others. A client can no longer keep a connection of a lower generation open for cancels or reports.

**Test.** `RankedProgramsTest.theOlderStopsOnAShardThatTheNewerNeverUses`.
