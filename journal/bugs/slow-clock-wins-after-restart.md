# After a restart, one slow clock became the shard's time

**Found by** the model tester of the core.

**How it showed.** West's clock was an hour behind, North was down, and South restarted. South stamped with West's time, and a dated order traded after its expiry.

**Cause.** Until two sites agree, [`AgreedClock`](fast-clock-expires-orders.md) took the earliest clock.

**Fix.** It passes over a clock that is behind the shard's own stamps, if another isn't.
That allowed 1 s, and a tester who checked a record then saw dated orders trade late under a clock that was 0.9 s slow. So the later clock also counts if it is within 100 ms of the stamps.

**Cost.** None. If the two have rebooted, and the error is less than the time since the last stamp, the earlier still counts. So does one that is under about 1 s slow, if the shard has stamped nothing for over a minute.

**Fixed** for those cases too: [a restarted replica takes its peer's agreed time](../clocks.md#a-date-needs-two-clocks), and with none a doubtful order neither trades nor expires. The stamps [no longer count](corrected-stamp-seconds-fast-clock.md).

**Test.** `ShardTimeTest` and `AgreedClockTest`.
