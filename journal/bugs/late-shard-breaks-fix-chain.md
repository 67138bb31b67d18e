# A FIX replace that came before its shard's failed IDs were read broke its chain

**Found by** the model tester of clients. It was a hole in [the log of failed IDs](fix-cancel-misses-after-failover.md).

**How it showed.** A session logged on elsewhere while a shard was down, and a replace that named a stored ID was rejected. With the shard back, a cancel of that replace got `RESERVED`, and the order stayed open.

**Cause.** The replace was noted when the gateway had not heard of the ID that it named, and was never bound again. If the gateway didn't know the symbol yet, the replace wasn't stored either.

**Fix.** The log keeps the notes that come before it is read, and then binds them to the stored IDs. A replace with an unknown symbol joins its log once the shard has told of that.

**Cost.** Up to 1,024 references for each session and late shard.

**Test.** `OwedFailedIdsTest.oneThatCameBeforeTheShardToldOfTheFirstNamesItsOrder` and `soItDoesAtTheNextGateway`.
