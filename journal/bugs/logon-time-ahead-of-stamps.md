# A site's fast clock made a library of 0.2.0 drop fills

**Found by** the model tester of the core.

**How it showed.** With North 10 s ahead, the logon's time was later than the stamps of the session's next fills, and the library skipped those.

**Cause.** Stamps had moved to [the agreed clock](fast-clock-expires-orders.md), but a replica still told gateways its machine's.

**Fix.** It tells them the agreed time.

**Cost.** None.

**Test.** `ShardTimeTest.gatewaysAreToldTheTimeOfTheStamps`.
