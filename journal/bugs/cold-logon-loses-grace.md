# A WebSocket that came back in time at an idle gateway had its orders cancelled

**Found by** the model tester who checked a record against the promises.

**How it showed.** With one shard out of reach and a grace period of 1 s, a session logged on again after 0.3 s. It was accepted after 1.35 s, and its order on a shard in reach was gone.

**Cause.** A logon waited up to 1 s for a new core to hear every shard, and no primary is told of a session before it opens.

**Fix.** [Shortening the wait to 250 ms](starting-gateway-outlasts-grace.md) was not enough, since a primary allows 150 ms. Now such a session opens at most 50 ms after the gateway has heard its first shard.
A WebSocket's requests still wait for the others, and so does the answer to a binary logon that lacks the instruments.

A new Java program asked for the option only once its logon was answered, which takes 200 ms while a shard is away. It now also asks right behind the logon, as a WebSocket does in it.

**Cost.** On a slow host, a binary client's requests may get retryable rejects in a gateway's first 250 ms.

Nothing helps if a gateway is too slow to read the logon or to reach the primary. That can't tell an unread logon from none, and must cancel on time.

**Test.** `GuardedLogonAtStartTest`, on each interface.
