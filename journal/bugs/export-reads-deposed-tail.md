# An export took an end that a takeover had replaced for final

**Found by** the model tester of the operator's tools.

**How it showed.** `journal trades` was paused twice while its site rejoined after a cut. It ended with `a record is cut short`, and `verify` said that the journal and the history disagree. No wrong row was seen, but nothing ruled one out.

**Cause.** `Replay` called a batch final if the history went past its start. That history was looked at later, and was the new epoch's.

**Fix.** `Replay.nextFinal` holds each such batch against the history, as only `verify` did, and stops at a difference. An export then ends with the history. `verify` reports it if [a second reading](takeover-makes-backup-cry-damage.md) has it too.

**An attempt that failed.** At first a difference was damage for every command. The model tester of that fix showed that `trades` then refused a folder whose history a `resume` had given up, which is the only record of those trades.

**Cost.** An export reads the history's blocks since the checkpoint once more.

**Test.** `BackupTest.norIsItTakenForFinalOnceTheNewEpochsHistoryGoesPastIt`, and `FolderEndTest.soCanOneInAHistoryThatItsOwnJournalHasLeft` for the failed attempt.
