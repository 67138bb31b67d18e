# A gateway with an outdated venue file hid the fills of a firm's new accounts for good

**Found by** the model tester of the operator's tools. The fix for [removed-accounts-still-reachable](removed-accounts-still-reachable.md) caused it, so no release had it.

**How it showed.** A firm got more accounts, and traded on one in North before South's gateway had the file. Its drop copy and its pages of fills in South passed over that fill, and their mark and cursor moved on. Its list of open orders there lacked the order, and a resubmission of it was called invalid, both as in the release.

**Cause.** All of them chose by the gateway's own file. Only mass cancels went by [the journaled changes](stale-file-narrows-mass-cancel.md).

**Fix.** A fill is left out only if the shard's journal has given the firm that account, and neither its present range nor the gateway's file has it. So an account that the gateway has yet to hear of is shown. A list of open orders covers the present range too. If that and the file's are not one range, it gets a retryable reject, since the span could hold another firm's orders. So does an action on such an account.

**Cost.** Where files can't be ordered, a firm may be shown its own orders and fills on an account that it has lost.

**Test.** `OutdatedFileTest` and `AccessHistoryTest.aFileThatIsYetToBeJournaledCountsAsItWill`. For the drop copy, FIX's `ChangedAccountsTest`.

**Since 0.3.0** [the directory](../directory.md) has taken the place of this fix, and `DirectoryTest` and `DirectoryPlanTest` that of its test.
