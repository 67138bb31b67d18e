# In West, a storm of FIX cancels of ended orders held up the session's reports

**Found by** the model tester of the FIX and client fixes. The fix that gives a late cancel [its order's real end](known-07-reports-lack-history.md) causes it. We kept that, since a made-up status does more harm than a late one.

**How it shows.** A session in West cancels 15,000 orders that its gateway didn't see end, at 10,000 a second. Over half get `IN_DOUBT` first, and a new order behind them is reported after 3 s.

**Cause.** Each such refusal waits for a fresh query, and the shard's later reports wait behind it. Only 256 are asked at a time, and each takes West's round trip.

**Fix.** The refusal is final already, so any replica that has reached its position knows how the order ended. The query names that position, and makes no trip to a second site.

**Cost.** None.

**Test.** The simulator's `FixLookupsTest`. `halyard scenario late-fix-cancels` times it.
