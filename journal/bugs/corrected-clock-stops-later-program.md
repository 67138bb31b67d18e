# After two fast clocks were set right, a session's only program was stopped

**Found by** the model tester of clients.

**How it showed.** A program restarted while North's and South's clocks were 10 s ahead. They were set right, and after a takeover the program was stopped as taken over. Cancel-on-disconnect took its order.

**Cause.** Each new primary compared its start, by the right clock, with its predecessor's, which was [journaled by the fast one](replaced-program-outlives-successor.md). Clocks that went behind did the same.

**Fix.** The two are compared once. The first primary that hears of the later program journals that it is not the earlier, in the holder's `HolderStart`, and no clock can undo that.
A program that no primary has heard of is dated by what the shard's stamps showed at its start, if that is later than the clock now makes it.

**Tried.** Each replica remembered its clock's steps back, but forgot them at a restart. Journaling the steps was not built: it would miss one that is made while the engines are down.
Clearing every rank up to the later program's also let a replaced one among them trade, as a reviewer showed. So only the highest is cleared, and a lower one that has yet to act goes by the clock.

**Cost.** From level 7, one more entry at a program's start on each shard where an earlier program of its session has acted. A program that started under fast clocks, and was cut off since, may go by its rank against one that started after they were set right and has ended.
[One case stays open](clock-set-while-unheard.md).

**Test.** `RankedProgramsTest.fastClocksThatAreSetRightStopNoLaterProgram` and the five after it, and `aThirdProgramDoesNotBringBackAnOlderThatWasRankedBelowIt`.
