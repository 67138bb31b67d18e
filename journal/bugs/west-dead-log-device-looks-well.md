# West's dead device for the journal looked well until West was needed

**Found by** the model tester of replicas.

**How it showed.** 40 s after its device had failed, West was ready. North was stopped, West exited at its first write to the log, and nothing was acked.

**Cause.** A replica that no ack waits for writes only its segments. In a quiet shard no replica writes anything.

**Fix.** A device that has had no write for 2 s gets one (`DeviceWatch`): the state again, or a block of notes in the commit log. These take the path of real writes, so they fail or hang as those would. They are put off during an election.

**Cost.** In a quiet venue, one write for each replica and one for each engine, every 2 s. A batch that comes during such a write to the log waits for it.

**Test.** `DeviceProbeTest` and `StuckDiskTest`.
