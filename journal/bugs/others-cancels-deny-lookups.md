# Other firms' cancels denied a quiet firm its lookups

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** Seven firms filled a cut-off gateway with cancels. An eighth, with nothing waiting, got `OVERLOAD` for 95 of 108 resubmissions of an acked order.

**Cause.** Seven loud firms leave an eighth of the places, and a lookup wanted more than an eighth free. The rule of sharing was written ten times, with variations. By another of them, one firm's resubmitted cancels could take seven eighths.

**Fix.** `runtime/FairShare` is the only rule, and a quiet session's lookup may use the last eighth.

**Cost.** A loud firm's quiet sessions now stop at three times the free places in a gateway, as they did at a primary. At a primary, a firm's loud sessions together get a half, and not three quarters.

**Tests.** `FairShareTest` and `UnseenResubmissionTest`.
