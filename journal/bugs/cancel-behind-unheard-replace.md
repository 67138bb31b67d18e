# A cancel that named a replace which an out-of-touch gateway had rejected left the order resting

**Found by** the model tester of the core.

**How it showed.** A gateway that had not heard the listings rejected an HTTP replace. A later cancel by that replace's ID got the final `reserved`, and the order stayed open.

**Cause.** A rejected action's ID is noted by account and instrument, and the instrument's ID was not known.

**Fix.** Such actions are kept by symbol, 4,096 for each firm, and noted with the firm's next request for that symbol once it is known (`UnplacedActions`).
FIX had the same bug where one shard had never answered. It keeps these IDs by symbol for the firm, as it keeps [unreadable ones](cancel-behind-unreadable-replace.md) for a connection.

**Cost.** None on the usual path. While a FIX port keeps such an ID, it reads each of that firm's ClOrdIDs twice.

**Test.** `ListingTest.aReplaceThatItRejectedForWantOfItsSymbolStillNamesItsOrder`, and FIX's `ChainsTest.aReplaceThatWasRejectedForWantOfItsSymbolStillNamesItsOrder`.
