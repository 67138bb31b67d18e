# The older of two clients stopped the newer, from a shard that it had never used

**Found by** a model tester, on real processes.

**How it showed.** Program A trades on shard 0. B starts on the same session at another gateway, and trades on both shards. A then sends an order to shard 1. It went on trading, and B was stopped.

**Cause.** On a shard where it had not acted, a library took any higher [generation](../generations.md) for that of an ended program with a fast clock, and logged on above it.

**First fix.** A client that had acted anywhere did so only if the number was still ahead of its own clock. The older program still won if it had never acted, or if the clocks differed.

**Fix.** The venue [ranks](../generations.md#ranks) programs at their first logons, so a higher generation is a later program's. Ranks also decide between two that meet at one gateway.

**Cost.** One entry on each shard when a program starts, and a round trip in its first logon.

**Test.** `RivalOnAnotherShardTest`, `RankedProgramsTest`, and Python's `test_it_stops_without_having_acted_if_every_shard_has_ranked_it`.
