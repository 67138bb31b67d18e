# A shard began again though its commit logs survived

**Found by** the model tester of the core. The second case was found by reading.

**How it showed.** With `journal` set, all three engines started on empty data folders. The shard began again at sequence 1 in the same era, and took a resent ID as new. It should have halted.

An engine that started without a shard's folder also wrote over that shard's last entries in the log. If the folder was then brought back after a reboot, it passed for whole without them.

**Cause.** The only way to a log was the link in the data folder, and nothing in a log said whose it was. And a log was reused once the journals that were present had filed their parts.

**Fix.** A start that misses a journal's state now does two things.

- It looks for signs of use on the engine's other storage: a written log of its own on the device, or its archived events. Either marks the new folder, so the shard [halts](lost-shard-begins-again.md). Empty files beside each log name its replicas, since engines and venues may share a device. A log of 0.3.0 has none, and counts for every engine.
- It keeps a copy of the log that it is about to reuse (`KeptLogs`), where a returning folder finds its entries. It can also [vouch that the folder is recent](returned-folders-stay-halted.md).

**What no fix can do.** If all three sites lose their data folders, logs and archives, nothing is left to tell that from a first start.

**Cost.** 16 MB for each such start, which later starts read until an operator deletes it. An empty folder's start waits up to a second for each shard's archive. A new venue halted beside a written log of 0.3.0, until [its ID told them apart](../true-prices.md#a-new-venue-beside-an-old-log).

**Tests.** `EmptiedDataFolderTest` and `LossTest.aFolderThatStartsWereMadeWithoutFindsItsLastBatchWhenItIsBack`.
