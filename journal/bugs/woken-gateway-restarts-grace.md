# A gateway that woke from a pause started a dead session's grace period again

**Found by** the model tester of clients.

**How it showed.** A client died while its gateway was paused. Its orders stayed open for the pause and then the whole grace period.

**Cause.** The gateway renewed its lease before it had read the close, and the primary counted from when it heard of the departure. A silence during the pause, and news that the network had held up, did the same.

**Fix.** `Presence` says when it became true, and the primary counts from then. A connection that is found closed on waking, or silent with no input since, is dated back by the pause.

Not built: naming only connections that have spoken since the pause. A FIX client may be quiet for minutes, and would lose its orders.

**Cost.** 8 bytes in each `Presence`. A primary of 0.3.0 ignores them.

**Test.** `GracePeriodTest.aGatewayThatWakesGivesAClosedConnectionNoNewPeriod` and the two that follow it.
