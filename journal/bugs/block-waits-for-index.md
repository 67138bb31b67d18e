# A firm's `block` got no answer while the ID index was rebuilt

**Found by** a model, as a lead. A model developer reproduced it in the simulator.

**How it showed.** All three replicas were rebuilding their ID index. Orders with rising IDs were taken, but the firm's `block` was not.

**Cause.** The fix for [a very late risk change](very-late-risk-change.md) looked every new change up in the index.

**Fix.** The books remember a firm's last 4,096 changes. Until it has made that many on a shard, they know all of them, so the index is not asked.

A firm that has made more still [waits for the rebuild](shard-waits-for-its-past.md). Taking its block unchecked would let a late copy cancel orders that followed an `unblock`. The operator's `risk block` needs no lookup.

**Cost.** None.

**Test.** `UnfitReplicaTest.soIsAFirmsBlock`.
