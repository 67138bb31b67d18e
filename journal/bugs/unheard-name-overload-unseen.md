# A resubmission that named a new instrument or account got OVERLOAD with no lookup

**Found by** a model tester, by reading.

**How it showed.** A gateway had yet to hear of a listing or an account when an action came that used it. It answered `OVERLOAD`, on every interface. To a resubmission that means that its ID has no outcome, though another site may have acked it.
A resent FIX mass quote got the same at its connection's limits.

**Cause.** Those answers are given before the order path, which has [that rule](http-resubmission-overload-unseen.md).

**Fix.** A resubmission gets an unknown there, or `IN_DOUBT` over FIX.

**Cost.** In the moment after a listing, an HTTP or WebSocket action gets an unknown in place of a reject, unless it says `"resubmission": false`.

**Test.** `UnheardResubmissionTest`, for a listing. An account takes the same path.
