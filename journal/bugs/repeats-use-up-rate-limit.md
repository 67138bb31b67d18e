# Repeats used up the rate limit

**Found by** the model tester of HTTP and WebSocket orders.

**How it showed.** A firm with a limit of 50 a second resent a mass quote of 60 entries 12 times. The same 10 were rejected each time.

**Cause.** `Router.submit` takes the allowance before anyone knows whether the ID is used, and a repeat never gave it back.

**Fix.** What a resubmission takes is a loan, which a repeat returns. That alone is too late for a batch, whose tail is judged before its head is answered. So an order past the limit waits in its session's line for the loans before it, and is judged again. It is looked up meanwhile, so any number of repeats take one round trip.

**Cost.** While resubmissions are unanswered, a `RATE_LIMIT` reject waits for them, up to 0.4 s. So do the session's later requests on that shard, other than cancels.

**Test.** `RepeatsAndRateTest`.
