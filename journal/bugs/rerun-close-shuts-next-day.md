# Running a failed closing call again closed the market the next morning

**Found by** the model tester of the market.

**How it showed.** The second run started another call on the shard that had already closed. It waited there until the instrument was opened.

**Cause.** A call counted as a repeat only while the first lasted. Likewise, a second `uncross` ended the interruptions that the first had set off.

**Fix.** From level 7, an instrument remembers the operator's last finished call, of any kind, and declines an equal one. `uncross --all` spares interruptions of continuous trading.
An instrument also remembers the sequence number of its last uncross by name. A further one ends an interruption only if it gives a later number, which no rerun can.
It forgets both when it stops or reopens, at another call, and if it ends a day open.

**Rejected.** Forgetting a close at `end-of-day`, which would bring the bug back for a rerun in the evening. Cancelling an opening or reopening call's auction orders there: the call goes on, and they are for that call.

**Cost.** A second call of one kind in a row needs another length. A second uncross by name needs `--sequence`. The first form of the fix made `halyard match` drop a flow's second `call` row, so each row now has a length of its own.

**Test.** The worked cases of rules A9 and A10, and `ControlCommandsTest.anUncrossThatIsRunAgainSparesTheNextInterruption`. Random operators run their calls and uncrosses again.
