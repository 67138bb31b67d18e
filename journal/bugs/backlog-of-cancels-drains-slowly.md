# A backlog of cancels kept an overload going

**Found by** the audit, seed 990278, beside a spike on 32 quiet cores, on cc7600e5, and traced by a model tester. Nothing was lost, and no outcome was wrong.

**How it showed.** Every node was killed 10 s into a spike of 400,000 a second, and started again at once. For the next 100 s the venue rejected about 40% at first.
When the spike ended, 1.8 million rows were waiting. They drained at 50,000 a second at first, and later at about 1,000. [Separate machines](../time-on-separate-machines.md#what-keeps-an-overload-going) showed the same after an overload.
It needed no fault: with 300,000 resent cancels, an idle primary read 42,000 a second for 700 acks.

**Cause.** A resent cancel waited 1 s for credit and 1 s for the disk, both oldest first. So 95% of the outcomes came after their attempts had been given up, and were read again for the retries. Each took three trips to a reader.

**Fix.** One trip, 250 ms for a turn at the disk, and [pacing](../pacing.md). One of a firm's turns in eight now goes to its other lookups, which its cancels used to starve.

**Cost.** A cancel of an order that isn't open is refused after 250 ms at a busy disk, and not 1 s. A paced session's cancels of such orders wait 1.1 s in the gateway, and not 1.5. No format changes.

**Tests.** `ResentCancelsTest`, `PacingTest` and `DiskWaitsTest`.
