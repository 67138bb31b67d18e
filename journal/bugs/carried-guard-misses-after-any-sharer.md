# A carried request for cancel-on-disconnect spared orders that it should take

**Found by** a model tester, before feature level 9 was released.

**How it showed.** A holder asked at a gateway that reached only some shards, and that gateway died. The others [carried the request](../seen-guards.md#a-request-that-another-shard-has) to the remaining shards. There:

- earlier holders' untied orders stayed, if a sharer had ever sent an untied order to that shard in the session;
- it set no period and took no tied orders, if the last that happened to the guard was a sharer's request or release, its running out, or that holder's own earlier request.

**Cause.** The offer had no position of that shard, so it named 0. Whatever a sharer did there might have come after the request, however long ago it was.

**Fix.** A holder's request is journaled with what its gateway knew of every shard, and with its connection's count of requests (`GuardOrigin`). The offer names that position, so it is judged like the request itself. The count orders a holder's two requests, for the carrier and for the shard.

| option | what it leaves |
| --- | --- |
| Forget sharers' orders when a new generation finds the session with none open. | It mends the first case only for a session that was empty just then. |
| Cover holders' and sharers' untied orders apart. | The second case. It also takes another bit in each order. |
| Let the carrier work out a position from its own streams. | It can't tell how long the request was on its way. |

**Cost.** Such a request grows by about 6 bytes for each shard, on every shard. That is the square of the shards, so it names only the first 24, and on any later one the bug remains. No order pays.
The first build had no bound, and gave the entry an order's room in a batch and a block. With over a dozen shards that could have stopped a replica.

**Test.** `CarriedGuardTest`. `CarriedGuardSearchTest` plays random stories in which the gateway dies, or in which the request comes both ways. `ShardReplicaTest` sends the longest requests.
