# A very late copy of a risk change undid a later one

**Found by** a model that read the journal.

**How it showed.** A firm sent `unblock`, then `block` and 4,095 more changes. A copy of the `unblock` that came after those lifted the block.

**Cause.** A shard remembered only each firm's last 4,096 requests.

**Fix.** From feature level 7, a change that takes effect ends in an event with its digest (`RiskReceipt`), which goes into the ID index. The primary looks there before it journals a change (`RiskForecast`). The last 4,096 still catch two copies that are in flight together, and are all that is known of changes from before the raise.

**Rejected.** Refusing a change that is too old. A client ID shows no age, and a copy may be held up before any gateway.

**Cost.** 18 bytes of history and an index entry for each change. On an aged index a change may wait for two disk reads, ahead of new orders, and gets `unknown` if they take over a second.

**Test.** `TripsTest.aChangeIsKnownHoweverManyFollowIt`, and the case after it for a restart.
