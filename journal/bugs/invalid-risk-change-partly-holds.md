# Open: a risk change that is called invalid holds on some shards

**Found by** a model that reviewed changes to the manual. It has shown only in the simulator.

**How it showed.** A firm had its 75,000 limits on one shard, and set another for every instrument. The answer was `invalid`, but the other shard then refused an order under that limit.

**Cause.** Each shard decides for itself, and the gateway says `invalid` if any had no room. Only the answer's text says that the others have obeyed.

**Tried.** Nothing yet. The gateway can't simply undo the change, since it doesn't know what that replaced. Every shard could reserve the room first.

**Test.** `PartialRiskChangeTest` is expected to fail.
