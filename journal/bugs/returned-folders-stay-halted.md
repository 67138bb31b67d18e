# A shard stayed halted after its folders were brought back

**Found by** the model tester of the fixes to replicas.

**How it showed.** Two engines started without one shard's folder, so it halted, while their other shard traded on. Both folders were then put back, but only `resume --accept-loss` ended the halt. Nothing was lost.

**Cause.** A folder was whole only if the present commit log had a record with its tag, and the other shard had written over the last. A [kept log](log-on-device-unseen.md) couldn't vouch for it, since the folder that stood in might have confirmed entries meanwhile.

**Fix.** An empty file beside the log names the shard's last whole folder, and then the copy that was kept for it (`LogClaim`). That copy vouches for that folder alone. A stand-in takes the file over [as it recovers](former-folder-takes-claim.md), which ends the vouching. By then its peers have stored its [run number](former-folder-passes-for-current.md) too.

A log that 0.3.0 wrote last names no folder, so its copy vouches for none.

**Cost.** An empty file for each shard, and two syncs of the log's folder when a new folder first becomes whole.

**Test.** `LossTest.itIsWholeThoughTheWholeLogHasBeenReused`, and the two cases after it, in which a kept log must not vouch.
