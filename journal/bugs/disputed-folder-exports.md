# `journal` read a disputed folder as a sound one

**Found by** a model that read the code.

**How it showed.** On a real cluster's folder that was marked as having differed from its only peer, `trades` exited with 0 and made no remark. One of two such folders is wrong.

**Cause.** The [check for an alarm](diverged-folder-exports.md) read only the mark of a replica that two peers had outvoted. `trades --unconfirmed` skipped it altogether.

**Fix.** A dispute counts as an alarm. `--as-is` and `--unconfirmed` remark on either kind. `verify` only remarks on a dispute, since an operator uses its findings to tell which side is wrong.

**Cost.** The sound one of the two needs `--as-is` too, until a peer has agreed with it.

**Test.** `JournalCommandTest.whatAClusterTradedCanBeReadFromItsFoldersAndDamageHasItsOwnExitStatus`.
