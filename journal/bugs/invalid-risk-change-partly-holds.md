# A risk change that was called invalid held on some shards

**Found by** a model that reviewed changes to the manual. It has shown only in the simulator.

**How it showed.** A firm had its 75,000 limits on one shard, and set another for every instrument. The answer was `invalid`, but the other shard then refused an order under that limit.

**Cause.** Each shard decided for itself, and the gateway said `invalid` if any had no room.

**Fix.** For a block, or a limit for every instrument, the gateway first asks each primary for room (`RiskChangeCall`). If one has none, it sends nothing, unless another has obeyed an earlier copy.
From feature level 7, each table has 10,000 spare rows for changes whose room was taken after they asked. If shards still disagree, the answer is `unknown`, and a resend completes the change once there is room.

**Rejected.** Undoing the change, since an order may have met it by then. Reserving the room would need a second journal entry, and a timeout for a gateway that dies.

**Cost.** Those changes take one more round trip to the primaries, and 0.25 s more if one is silent. The shard protocol has a new message, `QueryVerdict`.

**Test.** `PartialRiskChangeTest`.
