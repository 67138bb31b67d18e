# `firm show` gave only a firm's lowest range of accounts

**Found by** the model tester of the directory.

**How it showed.** A firm with two ranges was shown with one, and a removed firm with `1-0`.

**Cause.** The command printed the ends of the first range.

**Fix.** It prints all ranges, or `none`.

**Cost.** None.

**Test.** `OperatorCommandsTest.anOldRevocationDoesNotMakeAnApplyNeedEveryShard`.
