# "From now" included reports from before the logon

**Found by** the simulator, and a model tester on real processes.

**How it showed.** In 51 of 150 seeds, a session with no cursor got a report at a position that some client had heard of before that logon. Nothing was lost.
Answering the logon at a fresh position left 23 of 312 seeds. The model tester got fills that were 15 s old after two engines restarted, and 60 s old with one slow clock.

**Cause.** Now was the position of the gateway's stream, which trails. After the first fix there were four more:

- A request behind the logon ended the wait for a fresh position.
- So did a shard that was known to be away, which left no margin for the clocks.
- A replica knew only what it had matched itself, and forgot that at a restart.
- Saved cursors held the lowest time of day of all engines.

**Fix.** The session opens at once, and only the logon's answer waits. The rest is [one proof from monotonic clocks](../session-records.md#from-now), whose limits are there.

**Cost.** Such a logon takes a round trip to the nearest other site, or 200 ms while a shard is away.

**Test.** `FromNowTest`, `PastStampsTest`, and the simulator's `NO_EARLY_START`.

The first fix had narrowed two tests. `LateLogonTest` is as it was, and `PlainClient` no longer pings behind its logon. Five cases of `ReconnectOrderTest` demanded this bug:
they expected an ack from before a logon that had no cursor. Its West clients now give a cursor, and expect the same.

The timelines have since been [replaced](../clocks.md), and their tests with them.
