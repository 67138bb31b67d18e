# Listings that had waited out an outage landed together, one symbol on two shards

**Found by** the model tester of the fixes for listings and accounts. The fix for [symbol-listed-on-two-shards](symbol-listed-on-two-shards.md) caused it.

**How it showed.** While a shard had no primary, North's gateway read a file with a new symbol, and South's a later one that gave it an ID on another shard. When the shard came back both were listed, 7 times of 7.

**Cause.** One event released both gateways, so each offered its listing before it could hear of the other.

**Fix.** Once a gateway is in touch with every shard, the shards take turns, 0.4 s apart. We did not build a rule for which of two listings a symbol means: every gateway, library and command would need it, and a shard out of reach would still hide the winner. Two gateways that get back in touch just a turn apart could still collide. That was not tried.

**Cost.** After a gateway's start or any takeover, its file's new instruments wait 0.4 s times their shard's number.

**Test.** `LaggingSourceTest.ofTwoFilesThatWaitedWithOneSymbolOnlyOneListsIt`.

**Since 0.3.0** [the directory](../directory.md) has taken the place of this fix, and `DirectoryTest` and `DirectoryPlanTest` that of its test.
