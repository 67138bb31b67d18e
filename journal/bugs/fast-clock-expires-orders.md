# A primary's fast clock cancelled dated orders

**Found by** the model tester of the journal's remainders.

**How it showed.** The primary's clock was briefly ahead, and acked good-till-date orders expired.

**Cause.** Stamps and ticks believed one machine's clock at once.

**Fix.** Replicas tell each other their clocks. `AgreedClock` gives the time that two sites share within 100 ms, and while no two agree, it runs on from when they last did. Stamps, ticks, statuses and risk queries read it.

**Cost.** Each status between peers has one more field. A peer of 0.3.0 tells no time, so it has no vote.

**Test.** `ShardTimeTest`.
