# After an alarm, a gateway still gave out the diverged replica's events

**Found by** the model tester of the core.

**How it showed.** The replica had stopped serving, but its gateway went on answering from what that had told it.

**Cause.** The gateway followed another replica, and kept all that it had read.

**Fix.** It starts that shard afresh, as after a cut. The first fix left the candles and the latest trades as they were. Those are now made anew from the recent history too.

**Cost.** An alarm ends the sessions of the gateways that have followed that replica, and they log on again. Their candles then reach only as far back as a new node's.

**Test.** `DivergedSourceTest` and `MisledCandlesTest`.
