# A backup whose disk had hung looked well everywhere

**Found by** the model tester of the operator's tools.

**How it showed.** West finished no sync for 70 s. `status` showed a `backup` with no lag or note, and `/readyz` gave 200. A rolling restart then stopped South, and acks stopped.

**Cause.** A backup matches from memory, so its position and lag stay current. Only its peers were told of its disk's wait.

**Fix.** After 2 s without a sync it has a note, and its phase for operators is `stuck` (`SyncWatch`). Readiness, the alert on spare copies and the console all go by the phase, so none needed a rule of its own.
Gateways still see a backup, since its events are right.

**Cost.** One more value of a phase, for scripts that read `status --json`.

**Test.** `StuckDiskTest`.
