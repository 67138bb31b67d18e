# A gateway with an outdated venue file spared a firm's new accounts in its mass cancel

**Found by** the model tester of the gateway's fixes. The fix for [removed-accounts-still-reachable](removed-accounts-still-reachable.md) caused it, so no release had it.

**How it showed.** A firm got more accounts, and traded on one in North. South's gateway had not got the file yet. The firm's kill switch there was confirmed, and left that order resting.

**Cause.** A gateway took every account that the journal has and its file lacks for one that the firm had lost.

**Fix.** If the journal holds the very range that a mass cancel carries, the gateway's file is one that a later file has widened, and the matcher ignores the range.

**Still open.** Taking accounts away is not journaled, so two cases look like others. A file that goes back to exactly an earlier range looks outdated, and the firm's mass cancel then
takes the orders of the accounts that it lost. We chose that side, since a kill switch that misses orders does more harm. And an outdated file whose range was never journaled,
because it only took accounts away, still spares accounts that were added later. The full fix is to journal a firm's present range, with something that orders two files.

**Cost.** None.

**Test.** `ShardReplicaTest.aMassCancelSparesLostAccountsButNotThoseThatItsGatewayHasYetToLearnOf`. `KeysTest.norOnAccountsThatItWasGivenAndThatWereTakenBack` is expected to fail.
