# Open: after two fast clocks are set right, a session's only program is stopped

**Found by** the model tester of clients.

**How it showed.** A program restarted while North's and South's clocks were 10 s ahead. They were set right, and after a takeover the program was stopped as taken over. Cancel-on-disconnect took its order.

**Cause.** `Generations.startedBeforeJournaled` compares its start, by the right clock, with its predecessor's, which was [journaled by the fast one](replaced-program-outlives-successor.md).

**Tried.** Each replica remembered its clock's steps back, and lowered journaled starts by them. The finder's script then passed, but an engine that restarts forgets those steps. That change has yet to pass the seeds. Journaling the step has not been tried.

**Test.** `RankedProgramsTest.fastClocksThatAreSetRightStopNoLaterProgram` and `norDoTheyOnceTheEnginesHaveRestarted` are expected to fail.
