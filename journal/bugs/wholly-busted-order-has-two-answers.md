# A wholly busted order had two statuses and two IDs

**Found by** the text simulator.

**How it showed.** An order fills, and all its fills are busted. Over FIX its bust, or a late cancel, had OrdStatus 2 and its latest ID where the gateway remembered it. Elsewhere it had OrdStatus 4, and the cancel's refusal had its first ID.

**Cause.** The ID index called an ended order with no fills left cancelled. And the gateway dropped a looked-up order's latest ID if it had no fills now.

**A wrong turn.** The audit was first eased to accept either answer. A review caught that.

**Fix.** A bust never changes how an order ended, on any interface. A looked-up ID is always used.

Saying *cancelled* everywhere would need a lookup for each cancel that comes after a fill, since a gateway doesn't hear of other sessions' busts. A replay would still differ from the first report.

**Test.** `TextMarketTest`, `ReplicatedMarketTest`, and every third text seed.
