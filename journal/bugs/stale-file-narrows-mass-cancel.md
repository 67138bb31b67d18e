# A gateway with an outdated venue file spared a firm's new accounts in its mass cancel

**Found by** the model tester of the gateway's fixes. The fix for [removed-accounts-still-reachable](removed-accounts-still-reachable.md) caused it, so no release had it.

**How it showed.** A firm got more accounts, and traded on one in North. South's gateway had not got the file yet. The firm's kill switch there was confirmed, and left that order resting.

**Cause.** A gateway took every account that the journal has and its file lacks for one that the firm had lost. Taking accounts away was not journaled, and nothing ordered two files.

**Fix.** A gateway journals each change that its file makes to a firm's range, under its own name, so a restart on an outdated file is no change. `AccessHistory` keeps the firm's
ranges in order, and each gateway's place among them. A change to a range that lies ahead of the gateway is catching up, and any other is the firm's present range.
A mass cancel takes the present range, the asking gateway's, and any accounts between the two.

The first fix ignored a range that the journal had since widened. That took the orders of lost accounts when a file went back to an earlier range, and still missed orders
when the outdated file had only taken accounts away. We rejected a version in the file, which is a new step for operators, and the file's time, which a copy resets.

**Where files can't be ordered.** In each case, a gateway's mass cancel takes every account on which that gateway lets the firm trade.

- A gateway whose file still gives the firm a lost account takes its orders. North on the narrower file and South on the wider may mean that South is outdated, or that the
  change was undone before it reached South. No node can tell these apart, and sparing the orders in the second case is the worse failure.
- Changes from before the upgrade were not journaled. If a firm went back to exactly its first range then, its mass cancel takes the accounts that it was given last as well,
  as in the release before, until its range next changes.

**Cost.** Format 5 has one more control, 0x61. It is journaled and kept once for each gateway, shard and changed firm, and never in a venue whose accounts don't change.

**Test.** `KeysTest.norOnAccountsThatItWasGivenAndThatWereTakenBack`, `AccessHistoryTest` and `ShardReplicaTest.aMassCancelSparesLostAccountsButNotThoseThatItsGatewayHasYetToLearnOf`.

**Since 0.3.0** both cases are gone: a mass cancel takes what the shard's copy of [the directory](../directory.md) grants. `KeysTest.aFirmNeitherReadsNorCancelsOnAccountsThatItLostAndItsClientsMayComeBack`
now asks at a gateway that still has the old file.
