# After reboots, reports "from now" can start before the logon

**Found by** the simulator, in about 1 seed of 300.

**How it showed.** A session logs on with no cursor at a cut-off gateway. Every engine that had the shard's latest entries then reboots. The session also gets some reports from before its logon. None is lost.

**Cause.** [The start is dated by monotonic clocks](../session-records.md), and none that saw those entries is left.

**Tried.** The time of day was the first version's fallback, and lost fills under a wrong clock.

**Why no patch helped.** Only the time of day is left to say whether an entry came before the logon. Take a run in which it did, and one in which it came after while the clocks were behind by as much, and were put right at the reboot.
Every disk and clock then reads the same in both, even if two sites agree. Leaving the report out in the first would lose a fill in the second.

**Fixed** by [dating no start at all](../clocks.md#a-start-is-a-position). A logon is refused if a shard gives no position.

**Test.** `SeedsTest`, in which an early start now fails a seed, and `FromNowTest`.
