# A lagging site's gateways took the bandwidth that acks waited for

**Found by** the simulator's narrow links, once replication itself made progress on them.

**How it showed.** A backlog took two to four times the link's own time. The lagging site's gateway changed its source of events several times a second.

**Cause.** The gateway read the missed events from the other site, over the same link. A long frame made that replica seem silent, so the gateway left it, dropped what was on its way, and then asked for it again.

**Fix.** Bytes count as hearing a replica, and a query that has no caller waits while they come. While a shard has no primary and the site's own replica is behind, a gateway that lacks over 64 KB waits for that replica, and asks the other for fewer statuses.
It also waits for the first 960 ms after one other site alone comes back into reach.

**Cost.** The lagging site answers no queries while its replica is being filled.

**Test.** `NarrowLinkTest.aBacklogCostsOnlyTheTimeOfItsBytes`.
