# A cancel that had waited through a pause was given up too soon

**Found by** `WaitedCancelTest`, when new threads changed the order of the fake runtime's dice.

**How it showed.** With no primary, a cancel that had lain in a paused gateway's socket was rejected less than a second after it was read.

**Cause.** Its wait was taken from a clock that moves only at the start of a turn. If the socket was read before that turn, the turn then counted up to 400 ms of the same pause again.

**Fix.** `AwakeClock.busyNsBefore` leaves out what the next turn will count.

**Test.** `WaitedCancelTest.thatWaitCountsTowardsItsLimitButLeavesItASecond`.
