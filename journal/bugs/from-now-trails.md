# Open: "from now" can include reports from just before the logon

**Found by** the simulator.

**How it showed.** In 51 of 150 seeds, a session with no cursor got a report at a position that some client had heard of before that logon. Nothing is lost.

**Cause.** Now is the position of the gateway's stream, which trails: by 35 ms in West, and by some 100 ms until a cut or a slow replica is noticed. For a shard that was away, it is what the replicas that remember had matched.

**Fix.** None. To try: answer a logon that lacks a cursor only once each shard in reach has given a fresh position. That costs it a round trip between sites.

**Cost.** None, since nothing was changed.

**Test.** The simulator's `NO_EARLY_START`, with `-Dhalyard.audit.all=true`.
