# A cancel that named a replace which an out-of-touch gateway had rejected left the order resting

**Found by** the model tester of the core.

**How it showed.** A gateway that had not heard the listings rejected an HTTP replace. A later cancel by that replace's ID got the final `reserved`, and the order stayed open.

**Cause.** A rejected action's ID is noted by account and instrument, and the instrument's ID was not known.

**Fix.** Such actions are kept by symbol, 4,096 for each firm, and noted with the firm's next request for that symbol once it is known (`UnplacedActions`).
FIX was not tried: its logon waits for the shards, so there it takes one shard that has never answered.

**Cost.** None on the usual path.

**Test.** `ListingTest.aReplaceThatItRejectedForWantOfItsSymbolStillNamesItsOrder`.
