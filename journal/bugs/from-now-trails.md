# Partly open: "from now" can include reports from before the logon

**Found by** the simulator.

**How it showed.** In 51 of 150 seeds, a session with no cursor got a report at a position that some client had heard of before that logon. Nothing is lost.

**Cause.** Now was the position of the gateway's stream, which trails: by 35 ms in West, and by some 100 ms until a cut or a slow replica is noticed. For a shard that was away, it is what the replicas that remember had matched.

**Fix.** A logon that lacks a cursor is answered once each shard has given a fresh position, or after 200 ms. That leaves 8 of the 150 seeds, which were not traced. Two cases remain by design.
A shard that gives no fresh position can only be asked later what its replicas had matched. And a request that is sent behind the logon ends the wait, since a cancel must not be held.

A model tester showed two ways to start much earlier, on real processes:

- West's replica is frozen while a session gets fills. The other two engines crash, West wakes, a Python client logs on in North, and the engines restart. It hears fills that are 15 s old, because only West remembers the moment.
  The gateway's own stream would bound the start, but by reading, the WebSocket's core was idle and had none. One uplink for all ports would end that.
- One West engine of another shard is 60 s slow. The venue's time is the lowest of all engines' clocks, so cursors that hold only that time start 60 s early. So do the libraries of 0.2.0 after a move.

**Cost.** Such a logon takes a round trip to the nearest other site.

**Test.** `FromNowTest.atAGatewayWhoseStreamTrails`, and for the rest the simulator's `NO_EARLY_START`, with `-Dhalyard.audit.all=true`.

The wait left two tests narrower, as a model reviewer found. The simulator's `PlainClient` now pings behind its logon, so its scenarios skip the wait. `LateLogonTest` gives cursors, so it no longer covers a logon without any.
