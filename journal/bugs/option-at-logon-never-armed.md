# Cancel-on-disconnect that was asked for during a cut left orders open

**Found by** a model tester.

**How it showed.** A session with old orders logged on with the option and left, while its gateway was cut off from one primary. That shard's order stayed open after the cut.

**Cause.** The request was only part of the connection's presence, and ended with it.

**Fix.** The gateway owes it to each shard (`OwedGuards`), until one primary has had it for 2 s over one link. It sends it even if the connection has closed or fallen silent.
It [has a date](owed-guard-still-shortens-grace.md), so it can't override a successor.

Since 0.5.0 [one number now holds a session](../one-holder.md). The request is owed until the primary confirms it, and its generation takes the place of its date. Heartbeats and a FIX News show what is unconfirmed.

**Cost.** A few hundred bytes for each such session while a shard is away.

**Still open.** A shard never gets the request if the gateway dies before that shard's primary has it. Only older orders that had no guard can then stay, since each order carries its own connection's period. No heartbeat has shown that shard as `guarded`.

No design avoids it. Take two runs that differ only in the request, which the gateway reads just before its machine dies for good, and whose client never returns. The survivors see the same in both, so they cancel the orders in both or in neither.
To answer a logon only once every shard has the request would leave the same orders open, and let one lost shard keep sessions from all the others.

If another shard has a holder's request, the survivors can tell, and from feature level 9 the other gateways [carry it across](../seen-guards.md#a-request-that-another-shard-has). A sharer's is not carried. A client can still rely on nothing but each shard's `guarded`.

**Test.** `OwedGuardTest`, whose `itOutlivesItsGatewayToo` is expected to fail, and `CarriedGuardTest`.
