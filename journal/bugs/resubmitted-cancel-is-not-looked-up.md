# An acked cancel's resubmission got OVERLOAD

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** Behind a line of cancels that lasted over 1.5 s, it got `OVERLOAD` six times in six. An order in its place got its repeat.

**Cause.** It waited for credit, and was rejected at its deadline with no lookup. Any resubmission was likewise rejected when the gateway, a FIX session or the replica had no room for its lookup.

**Fix.** A resubmission gets `OVERLOAD` or `RATE_LIMIT` only after the primary has missed its ID, and otherwise an unknown. Causes that say there is no primary to ask are given as before.

**Cost.** HTTP and Python mark every action, so past those limits their new orders end in doubt, where they were rejected. A replica of 0.5.0 still rejects what it has no room to look up.

**Tests.** `UnseenResubmissionTest`, `ResubmissionFloodTest` and `AdmissionTest`.
