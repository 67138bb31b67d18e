# The Java library stayed with a stalled gateway that owed it a mass cancel

**Found by** a simulator seed, in which a mass cancel had no answer for 2,018 ms.

**How it shows.** A gateway is paused for less than the client's silence, and its shard has no primary. It counts its limit from when it reads the request, so its answer is late.
The caller was told *unknown* in time. But with a longer patience the mass cancel waited at that gateway, though another might have served it.

**Cause.** The library leaves a gateway that owes an answer for 2 s, or 1.9 s after a stall. It counted only actions, and mass cancels are kept with the queries.

**Fix.** `Queries` notes each mass cancel on the wire until the gateway answers it, even after its caller has given up, and holds the oldest to the same limit.

**Test.** `SlowGatewayTest`, the three cases about a mass cancel.
