# The older of two clients stopped the newer, from a shard that it had never used

**Found by** a model tester, on real processes.

**How it showed.** Program A trades on shard 0. B starts on the same session at another gateway, and trades on both shards. A then sends an order to shard 1. It went on trading, and B was stopped.

**Cause.** On a shard where it had not acted, a library took any higher [generation](../generations.md) for that of an ended program with a fast clock, and logged on above it.

**Fix.** A client that has acted anywhere does so only if the number is still ahead of its own clock. Otherwise it stops.

**Cost.** Clocks decide. A client also stops for an ended program whose clock was ahead by more than the time between their starts, if it first meets that number after its own clock has passed it. A restart cures that.
The older program still wins if it has never acted, or if the newer one's start is still ahead of the older one's clock.

**Test.** `RivalOnAnotherShardTest`, and Python's `test_on_an_unused_shard_it_passes_only_a_generation_that_is_ahead_of_its_clock`.
