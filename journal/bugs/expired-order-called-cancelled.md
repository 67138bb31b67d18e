# Over FIX, an expired order was later called cancelled

**Found by** a model that reviewed what the oracles excuse.

**How it showed.** An order's expiry had OrdStatus C. A later status report, refusal or bust gave it 4, so it had two final statuses.

**Cause.** Those answers come from the ID index, which knew only that the order had not filled.

**Fix.** From level 7 the index has [an entry](ended-order-has-first-id.md) for each expiry, and a replica's answer says so. The other interfaces have no such status, and still say `cancelled`.

**Cost.** One more entry for each good-till-date order that the venue ends.

**Test.** The FIX `MarketTest` asks for an expired order's status. The simulator's `FixReportAudit` now requires C in every report.
