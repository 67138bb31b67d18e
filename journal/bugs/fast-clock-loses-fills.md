# A wrong clock made the libraries drop fills

**Found by** a model tester, on real processes, and then by the simulator.

**How it showed.** A Java client first connected at a gateway whose clock was 5 s ahead, while a shard was away, and then moved. It heard one of four fills.
After a first fix, cursors that were saved before a shard was heard still skipped reports if an engine's clock was set.

**Cause.** The start was a time of day, which was compared with the stamps in the history.

**Fix.** The libraries keep [what the gateway could prove at the first logon](../session-records.md#from-now), and no time of day is compared.
Released libraries cut by `LogonAccepted`'s time themselves. They get the earliest of the gateway's clock and those that may stamp their reports.

**Cost.** A field and a message. Released libraries [are sent away](released-library-cuts-by-unheard-clock.md) while a shard's clock is unknown.

**Test.** `PastStampsTest.howeverThePrimarysClockIsSet`, `FromNowTest`, `ReportStreamTest`, `test_session.py`, and the simulator's `NO_LATE_START`, which now has no exception for clocks.

The timelines have since been [replaced](../clocks.md), and their tests with them.
