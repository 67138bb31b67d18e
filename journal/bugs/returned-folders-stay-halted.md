# Open: a shard stays halted after its folders are brought back

**Found by** the model tester of the fixes to replicas.

**How it showed.** Two engines started without one shard's folder, so it halted, while their other shard traded on. Both folders were then put back, but only `resume --accept-loss` ended the halt. Nothing was lost.

**Cause.** A folder is whole only if the present commit log has a record with its tag, and the other shard had written over the last. A [kept log](log-on-device-unseen.md) can't vouch for it, since the folder that stood in may have confirmed entries meanwhile.

**Not tried yet.** Let a kept log vouch for a folder until its stand-in first votes or confirms anything.

**Test.** `LossTest.itIsWholeThoughTheWholeLogHasBeenReused` is expected to fail.
