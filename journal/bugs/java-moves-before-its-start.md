# The Java client could move from gateway to gateway for ever

**Found by** the simulator, in seed 75.

**How it showed.** Two clients in West changed gateways every 100 ms, and never sent an action, though every gateway had the primary.

**Cause.** A heartbeat leaves a shard out until the session's stream has started, which from West can take longer than one heartbeat. The client took that for a gateway that reaches nothing. Its probes have no session, so every other gateway looked better.

**Fix.** Each time that it leaves a gateway which has called no shard unreachable, it gives the next one longer: 0.25 s, then 0.75, and up to 8.

**Cost.** None for the first move. The library of 0.2.0 has no such patience.

**Test.** `GatewayChoiceTest.gatewaysThatAreAllSlowToStartASessionAreNotLeftForEver`.
