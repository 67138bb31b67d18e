# A gateway's fast clock made the libraries drop fills

**Found by** a model tester, on real processes.

**How it showed.** A Java client first connected at a gateway whose clock was 5 s ahead, while a shard was away, and then moved. It heard one of four fills.

**Cause.** It replayed the shard, and left out what the primary had stamped before the first gateway's time of day.

**Fix.** The libraries name [the moment of their first logon](../session-records.md#from-now) on a monotonic clock, and drop nothing. For released ones, `LogonAccepted` has the earliest of the engines' times and the gateway's. A first version left the gateway's out, and a model tester showed that fast engines then lost the fills of an unheard shard.

**Cost.** A field and a message. Released libraries still need an unheard shard's clocks not to be behind all the others.

**Test.** `ReportStreamTest.aSecondLogonBeforeAShardWasHeardResumesItFromTheFirstWhateverTheTimeOfDay`, its like in `test_session.py`, `FromNowTest`, and the simulator's `NO_LATE_START`.
