# Partly open: "from now" can include reports from just before the logon

**Found by** the simulator.

**How it showed.** In 51 of 150 seeds, a session with no cursor got a report at a position that some client had heard of before that logon. Nothing is lost.

**Cause.** Now was the position of the gateway's stream, which trails: by 35 ms in West, and by some 100 ms until a cut or a slow replica is noticed. For a shard that was away, it is what the replicas that remember had matched.

**Fix.** A logon that lacks a cursor is answered once each shard has given a fresh position, or after 200 ms. That leaves 8 of the 150 seeds, which were not traced. Two cases remain by design.
A shard that gives no fresh position can only be asked later what its replicas had matched. And a request that is sent behind the logon ends the wait, since a cancel must not be held.

**Cost.** Such a logon takes a round trip to the nearest other site.

**Test.** `FromNowTest.atAGatewayWhoseStreamTrails`, and for the rest the simulator's `NO_EARLY_START`, with `-Dhalyard.audit.all=true`.
