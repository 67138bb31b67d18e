# After a heal, a crowd's searches for their starts held a gateway up for 10 s

**Found by** the model tester of the fixes for logons. [The search](first-logon-loses-fills.md) caused it.

**How it showed.** 2,000 WebSockets had logged on with no cursor at a cold gateway that was cut off. After the heal the last had its positions after 10 to 14 s, and another firm's cancels took up to 2 s.

**Cause.** Each session ran its own search, all at once, with a page of up to 256 KB for each step.

**Fix.** One search runs at a time, for the earliest of all that wait. Each reader starts there, and skips what is from before its own logon.

**Cost.** A client that resumes from a heartbeat of that catch-up may get a few reports from before its first logon.

**Test.** `FromNowTest.aCrowdSharesOneSearchAndEachGetsOnlyItsOwn`.
