# A FIX session without ExactCodes wasn't told where history was cut

**Found by** the model tester of clients.

**How it showed.** After a restore, such a session got HistoryChanged but no News, so it had no shard or position to undo from. Its bust came as ExecType I, where 0.3.0 sent H.

**Cause.** [`ReleasedForm`](released-drop-copy-loses-fills.md) withheld the News, which the dictionary of 0.2.0 lacks, and nothing took its place. The changelog's upgrade step didn't name the stock dictionary.

**Fix.** `CutNews` gives the shard, position and eras in the Text of a BusinessMessageReject that refers to the Logon. A bust's Text already named its fill. The manual and the upgrade step now cover both.

| rejected | why |
| --- | --- |
| Send H and the News anyway. | A Logon doesn't show its dictionary, and an engine with that of 0.2.0 drops both. |
| Use a Heartbeat's TestReqID. | It may lie behind the Logon's gap, and session messages are never resent. |

**Cost.** A program that waits for ExecType H or a News must send ExactCodes. The tester's script is such a program, so it passes only with `--control`.

**Test.** `ShardsResumedApartTest.aSessionWithoutExactCodesIsToldWhereHistoryWasCut`, and `DictionariesTest` for the bust.
