# Open: a shard begins again though its commit logs survive

**Found by** the model tester of the core.

**How it showed.** With `journal` set, all three engines started on empty data folders. The shard began again at sequence 1 in the same era, and took a resent ID as new. It should have halted.

**Cause.** An engine with an empty data folder takes no notice of the log on its other device.

**Tried.** Nothing yet.

**Test.** None yet.
