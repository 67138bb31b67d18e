# Limits that one shard refused were applied by the others

**Found by** the model tester of the operator's fixes. The fix for [halt-all-halts-nothing](halt-all-halts-nothing.md) caused it, so no release had it.

**How it showed.** `instrument limits I0003 I0004 --max-price 11` failed, as 11 was below I0003's lowest price. I0004, on another shard, took it and refused ordinary orders.

**Cause.** Each shard now had a job of its own, and the check before them used empty rules and only the file's instruments.

**Fix.** The limits are first tried on the real rules of every shard in reach. A first attempt read all shards, which let one that was down stop the others again.

**Cost.** One more read of each shard's rules.

**Test.** `ControlCommandsTest.anInstrumentIsListedLimitedAndHaltedWhileClientsStayConnected`.
