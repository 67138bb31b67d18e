# The Java client called a symbol unlisted before it had heard of its shard

**Found by** the model tester of the clients, by reading.

**How it showed.** With one shard down since the gateway started, `orderStatus`, `openOrders` and `subscribe` threw `IllegalArgumentException` for a symbol that may well be listed there.

**Cause.** Only `submit` asked whether every shard had been reached.

**Fix.** All four ask, and give a retryable `REJECTED`.

**Cost.** None.

**Test.** `HalyardClientTest.aSymbolIsNotCalledUnlistedWhileAShardHasNeverBeenReached`.
