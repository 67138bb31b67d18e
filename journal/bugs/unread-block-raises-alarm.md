# A replay beside a hung archive raised a false divergence alarm

**Found by** the simulator, on seeds 740 and 6545, within an hour of the change that caused it. No release had it.

**How it showed.** A replica restarted while its archive hung, and stopped serving for good with "its history holds events that the shard doesn't have".

**Cause.** The fix for [divergence-forgotten](divergence-forgotten.md) compares a replay with the stored events. A page read gave -1 both when no block starts at an offset
and when the block was slow to come, and the comparison took the second for the first.

**Fix.** A read now says which it is. Only a block that is there and differs, or an offset at which none starts, raises the alarm. Anything else is read again.

**Cost.** None.

**Test.** `ReplayBesideHungArchiveTest`.
