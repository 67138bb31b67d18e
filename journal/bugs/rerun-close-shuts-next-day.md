# Running a failed closing call again closed the market the next morning

**Found by** the model tester of the market.

**How it showed.** The second run started another call on the shard that had already closed. It waited there until the instrument was opened.

**Cause.** A call counted as a repeat only while the first lasted. Likewise, a second `uncross` ended the interruptions that the first had set off.

**Fix.** From level 7, an instrument remembers the call that opened or closed it, and declines an equal one. It forgets a close when it reopens, and an opening when it stops or the day ends. `uncross --all` spares interruptions of continuous trading.

A reopening call or an uncross by name may rightly be given twice in a row, so nothing in the book tells a rerun from a new command. What does is that the first run failed.
So their steps carry a fingerprint of the command's words. An instrument obeys each fingerprint once, until the command has succeeded on every shard and journals `FinishCommand`.
Another call or the day's end also clears the fingerprints, and a stop of trading clears those of calls.

**Failed attempt.** Declining every repeat of those two until the day ended also refused the manual's own way to end a later interruption. A memory of one minute would still do so in that minute, and miss a rerun after a longer outage.

**Cost.** A second opening call in one day needs another length, or the kind `reopening`. The other two commands journal one more entry on each shard.
If one fails and is never run again, the next with the same words counts as its rerun, and says so. One that is killed just after that last entry has succeeded, though its caller can't know.

**Test.** The two `aFailed...` cases of `ControlCommandsTest`, `AuctionTimingTest`, and `ReplicatedMarketTest` for a takeover and a checkpoint. The worked cases `a-finished-call-is-not-run-again` and `an-uncross-of-the-venue-spares-an-interruption`.
