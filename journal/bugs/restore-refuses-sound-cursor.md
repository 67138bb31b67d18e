# Open: after a restore, a sound cursor at the backup's end is refused

**Found by** the developer of the fix for [resume-revives-deposed-tail](resume-revives-deposed-tail.md), which causes it. We kept that fix, since a void cursor that passes does more harm.

**How it shows.** A backup of a quiet shard is restored and resumed. Clients that had seen all of it, and no more, are refused, and must reconcile for nothing.

**Cause.** The positions in doubt are those that no journal knows to be final. A batch only says that of the batches before it, so the last one is always in doubt.

**Fix to try.** The stored history holds only final events. Leave the positions that it has out of the doubt. The election would have to learn the history's last position first.

**Test.** `SecondResumeTest.aCursorThatTheLaterBackupCoversGoesOn`, which is expected to fail. For a short while it had been moved back by one trade instead; that case is now a test of its own.
