# A wrong claim on the log kept a shard halted after its folders returned

**Found by** the model tester of [the log's claim](returned-folders-stay-halted.md), on real processes. No release had the claim.

**How it showed.** After a shard had been moved, North and South started on its former folders. The latest ones were brought back, and the shard stayed halted.
It also did when the log moved from its device to the data folder as the folders returned. Nothing was lost.

**Cause.** A former folder whose tag was still in the log passed for whole, and took the `LogClaim` before a peer called it old.
And a move of the log to a device left a claim in the data folder, which joined the true one when the log came back.

**Fix.** A whole folder's start only adds its own claim. It ends the others with the write that finishes its recovery, as an incomplete one does, and it confirms nothing before that. One that has a witness may go on at any moment, so its first write ends them.
A data folder that links to its log keeps no claims.

It would have been simpler to call a folder incomplete whenever the claim names another. But 0.3.0 keeps no claims, so a shard that was moved during a rollback could then have halted.

**Cost.** One more write of the state and two more syncs of the log's folder, in a recovery that follows a start on another folder.

**Test.** `LossTest.alsoIfThatOneRanOnUntilTheLogWasReused` and the three cases after it, of which two show that a kept log stops vouching in time. `JournalDeviceTest.aMoveLeavesNoClaimInTheDataFolder` and the case after it.
