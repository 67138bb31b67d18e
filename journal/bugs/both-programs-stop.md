# Both of a session's programs stopped

**Found by** a model tester, on real processes.

**How it showed.** Program A is idle. Its successor B trades at another gateway, and then pauses for 3 s. A's gateway dies meanwhile, and A moves to B's. B woke to SUPERSEDED and stopped. A's next order got `LaterGeneration`, and A stopped too.

**Cause.** A gateway gives a silent holder's session to any logon. It then told the loser to stop, although the taker's [rank](../generations.md#ranks) was lower.

**Fix.** A connection that loses its session to a lower rank is closed as UNAVAILABLE, in the binary protocol and over the WebSocket. Both libraries then dial again, and take the session back.

**Test.** `RankedProgramsTest` and `SocketTest`.
