# Open: a wrong claim on the log keeps a shard halted after its folders return

**Found by** the model tester of [the log's claim](returned-folders-stay-halted.md), on real processes. Each case was run once.

**How it shows.** After a shard had been moved, North and South started on its former folders. The latest ones were brought back, and the shard stayed halted.
It also did when the log moved from its device to the data folder as the folders returned. The tester saw no loss, but couldn't check the halted shards.

**Cause.** A former folder whose tag is still in the log passes for whole, and takes the `LogClaim` before a peer calls it old.
And a move of the log leaves a stale claim behind, while `isKeptIn` wants exactly one.

**No fix has been tried.** A folder could take the claim only once a peer has accepted it, and a move could delete the old claim.

**Test.** `LossTest.alsoIfThatOneRanOnUntilTheLogWasReused` is expected to fail. The move has none.
