# A gateway that had been cut off listed a symbol a second time

**Found by** the model tester of the operator's tools.

**How it showed.** While West was cut off, a symbol was listed by command, and then written into the venue file with an ID on another shard. West's gateways took the file, and listed it again as the cut healed. A resent order then rested in both books, and a halt stopped only one.

**Cause.** A gateway offered its file's listings once it had heard every shard's at any time in the past.

**Fix.** It offers them to a seeded shard only while it has [caught up with every shard](rejoining-gateway-calls-acked-invalid.md), and so has seen the contradiction. Shards share no journal, so a command and a gateway that list one symbol from different files at nearly the same moment could still both succeed. That was not seen; a later model tester, by reading, put the window at hundreds of milliseconds.

**Cost.** A listing in the venue file waits while any shard has no primary.

**Test.** `LaggingSourceTest.itListsNoSymbolOfItsFileThatAShardOutOfTouchMayHave`.

**Since 0.3.0** [the directory](../directory.md) has taken the place of this fix, and `DirectoryTest` and `DirectoryPlanTest` that of its test.
