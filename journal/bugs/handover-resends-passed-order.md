# After a handover, an order was sequenced behind its connection's later one

**Found by** the simulator, in one of 4,000 seeds of a developer's unfinished change. 7131027 has the same logic.

**How it showed.** A resubmitted order had no answer from the primary for 150 ms, and a later order of its connection was sequenced meanwhile. The shard was handed over, and the gateway sent the first to the successor.

**Cause.** A gateway keeps what the old primary didn't sequence, and took that for a tail of the session. But a primary goes on past an attempt that it turns away,
and the reject comes late if the ID is first looked up, or if the stream is quicker than the primary's link.

**Fix.** A session remembers the turn of its latest sequenced action, as it did of its latest mass cancel, and nothing earlier is kept through a handover.

**Cost.** Such an attempt gets `EPOCH_ENDED`.

**Test.** `HandoverTest.oneThatALaterOrderHasPassedIsRejected`.
