# With one shard down, a command with a name that it held changed nothing

**Found by** the model tester of the operator's fixes.

**How it showed.** `instrument halt ACME I0002` left I0002 open on a healthy shard, and `firm block FIRM-1` left firm-1 trading. The manual says that the others obey.

**Cause.** Every name had to be resolved first, and a name that is not exactly in the venue file needed shards that were down.

**Fix.** The symbols that resolve are applied, and the command then fails for the rest. A firm is resolved by the shards in reach, since each knows all firms.
A symbol that every shard denies still stops the command before any change.

**Cost.** None.

**Test.** `OperatorCommandsTest.theShardsInReachObeyThoughAnotherIsDown`.
