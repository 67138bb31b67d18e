# At a cut-off gateway, "from now" meant from the start of the cut

**Found by** a model tester, on real processes.

**How it showed.** A session with no cursor heard three fills from over 3 s before its logon.

**Cause.** The stream's position counted as now, however stale.

**Fix.** It counts only while the gateway follows a primary. Otherwise [the replicas say](../session-records.md#from-now) where they stood at the logon.

**Cost.** Such a session has no cursor for the shard until two of its replicas serve.

**Test.** `FromNowTest.atAGatewayThatIsCutOffWithItsReplicaWhateverItsClockSays`.
