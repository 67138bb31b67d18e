# After a restart, a stamp that had been corrected seconded one fast clock

**Found by** a tester, on real processes.

**How it showed.** All clocks were 2 h fast for a few seconds, and were corrected. Later West was down, North and South restarted, and only North's clock was 1 h fast. Orders were cancelled half an hour before their date, and one shard kept the wrong time.

**Cause.** Between two clocks that differ, [`AgreedClock`](../clocks.md#a-date-needs-two-clocks) took the books' time as a lower bound. During a replay, that can be a stamp that a later step took back. The fast clock then won, and left no doubt.

**Fix.** The bound is gone, and no stamp feeds the clock. It takes the earlier of the two, and all up to the later is in doubt, as the manual says.

**Not chosen.** Taking the bound only from the journal's end. That stamp is wrong too if its clocks were corrected while the replicas were down. With an error of 10 minutes, a test saw an order expire over 8 minutes early.

**What that left.** If the wrong clock was the slow one, reports carried its whole error until it was set or the third replica started. A book with an order dated between the two clocks took no orders for as long.

**Second fix.** A stamp says nothing of the time that has passed since, but a machine's monotonic clock outlives a process. So the witness keeps the agreed time as an offset from that clock, and a status tells it.
Two replicas go on with it if both witnesses have the same, and one of the two clocks still agrees. They are then where they would be had they never stopped.

One witness is not enough. A replica that was down while the others were corrected has a wrong clock, and a witness that bears it out. It would expire orders that its peer had taken at the right time.

**Still open.** The earlier clock wins as before if a witness is gone, or if neither clock fits the witnesses. After a reboot with a site away the shard mostly halts anyway, so this mainly follows a `resume`.
No rule over the replicas' disks and clocks can end that: a stop of an hour with one clock an hour slow leaves the same as no stop with the other an hour fast. A gateway's clock could be a third voice, unless it shares its site's error. That was not built.

**Cost.** Eight bytes in each status and in the witness. If two sites' clocks shared an error, and only one is corrected while both replicas are down, the error now lasts until the other is, as it would without the restart. It used to be in doubt.

**Test.** `ShardTimeTest.aStampThatWasTakenBackDoesNotSecondAFastClock`, and the case after it. For the second fix, `norDoesOneAfterTheOnlyTwoReplicasHaveBothRestarted` and `aReplicaThatMissedACorrectionDoesNotSecondItsOwnClock`.
`norDoesASlowOneIfNoWitnessFits` shows what is open, and is expected to fail.
