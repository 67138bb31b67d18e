# A WebSocket that came back in time at an idle gateway had its orders cancelled

**Found by** the model tester who checked a record against the promises.

**How it showed.** With one shard out of reach and a grace period of 1 s, a session logged on again after 0.3 s. It was accepted after 1.35 s, and its order on a shard in reach was gone.

**Cause.** A logon waited up to 1 s for a new core to hear every shard, and no primary is told of a session before it opens.

**Fix.** A logon with a grace period waits 0.35 s at most, as over FIX.

**Cost.** Its first requests may get retryable rejects on a slow host.

**Still open.** The wait is [now 250 ms](starting-gateway-outlasts-grace.md), and the primary allows 150 ms. So a logon in the period's last 100 ms, at a gateway that has just started while a shard is away, is too late.
Naming the session to the other shards during that wait would close that gap, and has not been tried. Nothing helps on a slower host: a primary can't tell an unread logon from none, and must cancel on time.

**Test.** `GuardedLogonAtStartTest`, whose `oneThatIsSentAtTheLastMomentKeepsItsOrders` is expected to fail.
