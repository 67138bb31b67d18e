# A shard misdated what it couldn't hear while two sites' clocks were set

**Fixed** in 0.5.0: [one number now holds a session](../one-holder.md), and no time decides. The rest of this page is from before that.

**Found by** the developer who fixed [corrected-clock-stops-later-program](corrected-clock-stops-later-program.md), in the simulator.

**How it showed.** Two sites' clocks are 10 s ahead, and are set right while a shard can't hear a session.

- A program starts while the shard's machines are down, within 10 s of its predecessor's start. When they have rebooted, it is stopped as the earlier one, so cancel-on-disconnect would take its orders.
- A connection at a cut-off gateway asks for cancel-on-disconnect within 10 s of the session's last order, and ends. After the heal its request seems the older, and the orders stay.

By the code, a step forward makes the opposite mistakes. A program that has yet to act on a shard counts as unheard there once a later one has logged on. And a [replaced FIX connection's receipt](future-logon-hides-takeover.md) still counts if its successor's last mark was before the step, and the next logon comes after the right time has passed the successor's. None of these has been run.

**Cause.** The journal has one of the two events by the old clock, and a new primary dates the other by the new one.

**Why it stays.** In the first case, every disk and clock of the shard reads as it would had the clocks been right, and the program started 10 s sooner behind a cut. That program [must stop](replaced-program-outlives-successor.md).
The second could be narrowed to steps that no replica saw, by storing each guard's date with its epoch. That has not been tried.

**Test.** `RankedProgramsTest.clocksThatAreSetRightWhileAShardIsDownStopNoProgramThatStartedMeanwhile` and `OwedGuardTest.itCountsThoughFastClocksAreSetRightInTheCut` are expected to fail.
