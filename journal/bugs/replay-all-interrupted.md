# An interrupted ReplayAll lost the rest of its reports

**Found by** a model tester, on real processes.

**How it showed.** A connection broke after 100 of 300 replayed fills. The next Logon got none of the others, and no gap showed it.

**Cause.** ReplayAll lasted for one connection, and the mark stayed where it was.

**Fix.** The Logon moves the mark itself to the start. Marks also number the ReplayAlls, so a shard that was away at one starts over at the next Logon, and an older connection's receipts can't cut it short. A plain count failed a model tester, whose two ReplayAlls reached no shard in common. The number is now at least the engines' time of day.

**Cost.** A ReplayAll can't be called off by logging on again.

**Test.** `ResumeTest.aReplayAllGoesOnOverTheNextConnection`, `NotesTest.aShardThatWasAwayForAReplayAllIsReplayedAtTheNextLogon`, and the simulator's `WHOLE_REPLAY`.
