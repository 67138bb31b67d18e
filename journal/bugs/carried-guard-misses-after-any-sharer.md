# A carried request for cancel-on-disconnect spares orders that it should take

**Found by** a model tester. It is open.

**How it shows.** A holder asks at a gateway that reaches only some shards, and that gateway dies. The others [carry the request](../seen-guards.md#a-request-that-another-shard-has) to the remaining shards. There:

- earlier holders' untied orders stay, if a sharer has ever sent an untied order to that shard in the session;
- it sets no period and takes no tied orders, if the last that happened to the guard was a sharer's request or release, its running out, or that holder's own earlier request. A guard that is in force still takes them, after its own period.

No heartbeat has shown those shards as `guarded` for this request. Until level 9, they got nothing of it.

**Cause.** The offer has no position of that shard, so it names 0. Whatever a sharer did there may have come after the request, however long ago it was.

**Options.** None is built.

| option | what it leaves or costs |
| --- | --- |
| Forget sharers' orders when a new generation finds the session with none open. | It mends the first case only for a session that was empty just then. |
| Cover holders' and sharers' untied orders apart. | Another bit in each order, and a third list in each sweep. It leaves the second case. |
| Journal every shard's positions with a request. | It mends both, but an entry grows with the shards. |

**Test.** `CarriedGuardTest.anOldOrderOfASharerSparesNothing` and `aGuardThatRanOutEarlierSparesNothing` are expected to fail.
