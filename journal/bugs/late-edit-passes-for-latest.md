# An older edit that reached a gateway late passed for the firm's latest accounts

**Found by** the model tester of the operator's tools. It was left by the fix for [stale-file-drops-fills-for-good](stale-file-drops-fills-for-good.md).

**How it showed.** A firm's range was raised twice. North's gateway got only the second edit, and then South's got the first. South's drop copy and pages passed over a fill on the newest accounts for good, and its mass cancel spared an order there. Raising, undoing and raising again did the same while South was one edit behind.

**Cause.** Any change that was not catching up replaced the present range, and a gateway that met the latest range's numbers jumped there, past the edits between.

**Fix.** A gateway's range stays present until it, or another gateway at the same place, moves on. Catching up goes to the nearest match. Keeping each gateway's range until that gateway itself changes would be simpler, but then one that is down would undo every plain removal.

**Cost.** If a gateway has a range that no other has had, and stays down, the firm's lists and mass cancels go on covering that range.

**Test.** `AccessHistoryTest`: `anEditThatOnlyOneGatewayGetsAndLateTakesNothingAway` and `anUndoingThatComesLateDoesNotUndoTheNextRaise`. `aFileThatIsYetToBeJournaledCountsAsItWill` had required the bug, and now has South read the wider range first.

**Since 0.3.0** [the directory](../directory.md) has taken the place of this fix, and `DirectoryTest` and `DirectoryPlanTest` that of its test.
