# A FIX session's first logon during a cut read the whole history

**Found by** a reading of the fix for [a new drop copy's lost fills](drop-copy-first-logon.md), which caused it.

**How it showed.** On real processes, with 5 million positions on a shard and North cut from South, a new session's first cancel got `IN_DOUBT`, and its report after 1.9 s. With no cut it took 23 ms. The wait grows with the history.

**Cause.** With a shard away, a session can't be known to be new, so every shard without a mark was replayed from its start. A cancel's report waits for the replay.

**Fix.** A replica knows each session's last report number. Before its first mark, a session asks for that, and if it has had no reports, it starts at that replica's position. Starting from now without asking would lose the fills of orders that the same number had sent over another interface.

A drop copy still gets its firm's whole history, with PossResend. It may have logged on before, reached only the shard that is now away, and been promised all reports since. Nothing in reach says when that was. A bound by time would rest on two primaries' clocks, and could lose fills.

**Cost.** Two messages between nodes, and one trip to the nearest replica for each such shard.

**Test.** `NotesTest.aSessionThatHasHadNoReportsOnAShardWithoutAMarkSkipsItsHistory`. `oneThatHasHadSomeOverAnotherInterfaceGetsThem` shows that nothing is lost.
