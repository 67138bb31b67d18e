# A library of 0.2.0 could drop the fills of a shard whose clock its gateway had never heard

**Found by** a model that read [the earlier fix](fast-clock-loses-fills.md).

**How it showed.** In a test, such a client was given a logon time although the gateway knew nothing of one shard's clock. If it then moves or restarts, it replays that shard and drops what is stamped earlier.

**Cause.** That time is the only thing by which the venue can steer it, and it must be no later than any stamp to come.

**Fix.** Its logon is closed as unavailable, so that it tries another gateway, unless it has a cursor for the shard or the gateway has heard the time from the primary or from two replicas.
A time of 0 would also lose nothing, but the program would take its whole history for new fills.

**Cost.** Such a client can't start without cursors at a gateway that has not heard some shard since its own start.

**No fix existed** if two sites' clocks are set back while the shard is out of reach. The library holds its time by then, and a later logon doesn't change it. Libraries from 0.3.0 on compare no clocks.

**Fixed** in 0.5.0, which refuses that library. [A start is now a position](../clocks.md#a-start-is-a-position), and the fix above is gone.

**Test.** `FromNowTest`.
