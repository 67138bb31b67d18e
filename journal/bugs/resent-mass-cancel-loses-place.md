# A mass cancel that the gateway sent again cancelled later orders

**Found by** model testers' records of clients through takeovers. The manual admitted it. That one mass cancel ended a handover for everyone was found by reading.

**How it showed.** After a takeover, orders that were sent behind a mass cancel reached the new primary first, and it cancelled them.

**Cause.** `MassCancels` sent again on its own schedule, and nothing held the session's later orders. To keep from passing parked orders it ended the handover, which rejected every session's.

**Fix.** [Later attempts share its fate, or wait for it](../fences.md#a-mass-cancel). In a handover it waits for the successor, as orders do.

**Cost.** None without a fault. While it must be sent again, its session's orders on that shard wait up to 400 ms and are then rejected. One that its session has passed on another connection is not sent again. The shard protocol changed.

**Test.** `MassCancelOrderTest`, `AdmissionTest.whatFollowsARefusedMassCancelIsRefusedToo`, and the gateway's `HandoverTest`.
