# After all engines restarted at the peak, unanswered lookups were called overload

**Found by** the audit, with seed 196670, once [held cancels](held-cancel-called-overload.md) had their right cause.

**How it showed.** `audit/run --background 400000 --only kill-all` failed "Cancels are served first" 53 times, on resubmitted reduces over HTTP, WebSocket and FIX, each rejected after 0.4 to 0.7 s. An earlier run also had three resubmissions of acked orders answered with `OVERLOAD`.

**Cause.** The cold engines answered no lookup for hundreds of milliseconds, and there were two mistakes about that. Since [resent-replace-not-looked-up](resent-replace-not-looked-up.md), a reduce whose order isn't found in 350 ms goes to the core to have its own ID looked up, and the core replaced the search's cause with `OVERLOAD`. And the core rejected a resubmission whose lookup was still out after 1.5 s as if it had missed, though a replica stays silent on purpose when the ID may have an outcome. That the three came from this is inferred, since their record was not kept.

**Fix.** `Session.recall` takes the cause along. A resubmission whose lookup is still out gets `Unknown` where it got `OVERLOAD` or `RATE_LIMIT`.

**Cost.** None in speed. It makes the answers true, and serves no reduce sooner: one whose order a cold primary can't look up in 350 ms still gets a retryable `NO_PRIMARY`.

[The primary now resolves names](../order-names.md), so a reduce waits for no lookup, and `Session.recall` is gone.

**Test.** `CancelsFirstTest`: `aTextClientsReduceThatAColdPrimaryLeavesUnansweredIsNotCalledOverload` and `aResubmissionWhoseLookupNobodyAnswersIsUnknownAndNotShed`. That run of the audit then passed.
