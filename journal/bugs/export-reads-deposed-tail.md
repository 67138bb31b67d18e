# An export took an end that a takeover had replaced for final

**Found by** the model tester of the operator's tools.

**How it showed.** `journal trades` was paused twice while its site rejoined after a cut. It ended with `a record is cut short`, and `verify` said that the journal and the history disagree. No wrong row was seen, but nothing ruled one out.

**Cause.** `Replay` called a batch final if the history went past its start. That history was looked at later, and was the new epoch's.

**Fix.** `Replay.nextFinal` holds each such batch against the history, as only `verify` did. A difference leads to [a second reading](takeover-makes-backup-cry-damage.md).

**Cost.** An export reads the history's blocks since the checkpoint once more, and reports damage if they really differ from the journal.

**Test.** `BackupTest.norIsItTakenForFinalOnceTheNewEpochsHistoryGoesPastIt`.
