# `journal trades` exported a diverged replica's wrong trade

**Found by** the model tester of the operator's fixes.

**How it showed.** After a bit was flipped in South's memory and its alarm was raised, `trades` on its folder exited with 0 and gave a wrong quantity.

**Cause.** Only `verify` read the alarm's mark.

**Fix.** `trades`, `controls`, `book`, `trace` and `backup` exit with 3 on such a folder, and remark on it under `--as-is`. Given several folders, they prefer one with no alarm.

**Cost.** None.

**Test.** `JournalCommandTest.whatAClusterTradedCanBeReadFromItsFoldersAndDamageHasItsOwnExitStatus`.
