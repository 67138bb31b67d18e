# The manual promised that no backup's end is in doubt

**Found by** a model tester, once.

**How it showed.** 7131027 backed up a quiet shard whose last action was a trade. After a restore and a `resume` with this release, the fills cursor at that trade was refused. It repeats on real processes.

**Cause.** What shows a journal's last batch to be final is [a flag of format 5](restore-refuses-sound-cursor.md), which older backups lack. So does a backup whose replica's history didn't reach the journal's end within 2 s.

**Fix.** The manual says so, and the refusal stays. It only costs the firm a reconciliation, where a wrong acceptance would hide lost fills. To believe the history instead takes a replay that holds it against the winning journal,
and a restored folder of an earlier format is not known to have been verified as a whole since it was made.

**Cost.** None.

**Test.** None, since no behaviour changed. `BackupTest.aResumeFromABackupDoubtsNothingThatItsHistoryHas` covers this release's backups.
