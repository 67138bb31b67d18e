# Running a failed closing call again closed the market the next morning

**Found by** the model tester of the market.

**How it showed.** The second run started another call on the shard that had already closed. It waited there until the instrument was opened.

**Cause.** A call counted as a repeat only while the first lasted. Likewise, a second `uncross --all` ended the interruptions that the first had set off.

**Fix.** From level 7, an instrument remembers the call that opened or closed it, and declines an equal one. It forgets a close when it reopens, and an opening when it stops or the day ends. `uncross --all` spares interruptions of continuous trading.

**Cost.** A second opening call in one day needs another length, or the kind `reopening`. A reopening call and an uncross by name can't be told from new ones, so their failures advise naming only what is left.

**Still open** for those two. A second fix declined them too, until the instrument stopped or the day ended. It was taken back: it also refused the manual's own way to end any later interruption that day, and dropped a second reopening call. Left to try is to remember them only for a minute.

**Test.** `AuctionTimingTest.aFinishedReopeningCallIsNotRunAgain` is expected to fail. The worked cases `a-finished-call-is-not-run-again` and `an-uncross-of-the-venue-spares-an-interruption`.
