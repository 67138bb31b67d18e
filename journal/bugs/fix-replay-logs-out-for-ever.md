# A FIX session with a backlog was logged out at every logon

**Found by** the model tester of the clients.

**How it showed.** A stock drop copy without NextExpectedMsgSeqNum had missed 2,000 fills. Its ResendRequest came over a second after the Logon's answer, and got "no longer kept; log on again". Every logon ended alike, so it never got them.

**Cause.** The answer's number jumps, so the client asks for all from the gap on. The replay waited a second for that, and then pushed its own start out of the messages that are kept for resending.

**Fix.** Such a request gets a gap fill up to the connection's first report, however late it comes. The client has been sent the rest, and an engine that queues what lies behind a gap, as QuickFIX/J does, goes on with it.

An engine that drops those messages asks again and is logged out, so it loses nothing, but it needs the replay to wait for its request. That wait is now 5 s. One that drops them and is slower at every logon must give NextExpectedMsgSeqNum or reset its numbers. Waiting for a TestRequest's answer would not do, since a client may answer one that lies behind a gap.

**Cost.** A client that ignores the gap and sends nothing gets its replay after 5 s, not 1.

**Test.** `ResumeTest.aResendRequestThatComesAfterALongReplayGetsItsGapFilled` and `aSlowClientThatDropsWhatLiesBehindTheGapGetsTheWholeReplay`.
`soDoesOneThatAsksAfterTheReplayHasBegun` is expected to fail.
