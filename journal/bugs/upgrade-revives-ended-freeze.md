# The upgrade from 0.4.0 brought back a freeze that had ended

**Found by** a model tester.

**How it showed.** A freeze had run out under 0.4.0 on a quiet shard. After the upgrade a quote got `refused_frozen`, and two fills 40 s apart tripped a protection with a window of 20 s.

**Cause.** 0.4.0 journaled no time on a quiet shard. The start record that raises the level to 8 counts the gap before it as a step of the clock, so every timer moved on by all of it.

**Fix.** 0.5.0 has stored such start records, so their meaning can't change. The primary instead takes that step back with its first entry, before any order (`UncountedTime`).

**Cost.** One entry at that upgrade, and one comparison for each batch.

**Test.** `UpgradedTimersTest`.
