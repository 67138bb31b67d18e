# A FIX session with a backlog was logged out at every logon

**Found by** the model tester of the clients.

**How it showed.** A stock drop copy without NextExpectedMsgSeqNum had missed 2,000 fills. Its ResendRequest came over a second after the Logon's answer, and got "no longer kept; log on again". Every logon ended alike, so it never got them.

**Cause.** The answer's number jumps, so the client asks for all from the gap on. The replay waited a second for that, and then pushed its own start out of the messages that are kept for resending.

**Fix.** Such a request gets a gap fill up to the connection's first report, however late it comes. The client has been sent the rest, and an engine that queues what lies behind a gap, as QuickFIX/J does, goes on with it.

An engine that drops those messages asks again and is logged out, so it loses nothing, but it needs the replay to wait for its request. A wait of 5 s still failed one that was slower, or that sent anything else first.
So the wait has no limit. After 5 s of silence the gateway sends a TestRequest, which a client that ignores the gap answers.

Any message ends the wait, since cancels are served only once the replay has started. But a gateway remembers each session that it has logged out for asking too late, and at its later logons only a ResendRequest
or a TestRequest's answer ends the wait. So such an engine is logged out at most once by each run of a gateway.

That leaves an engine that answers a TestRequest behind a gap, drops the messages before it, and asks later still. Its answer is a [false receipt](fix-false-receipt.md), which is taken back when it asks.

Not taken: keeping all that is sent until the client asks, which one firm could fill a heap with, and a SequenceReset without GapFill, which an engine may drop like the rest.

**Cost.** A client that ignores the gap and sends nothing gets its replay after 5 s and a round trip, not after 1 s. A remembered session's requests, cancels too, get retryable rejects until it has asked for the gap.

**Test.** In `ResumeTest`: `aResendRequestThatComesAfterALongReplayGetsItsGapFilled`, `aSlowClientThatDropsWhatLiesBehindTheGapGetsTheWholeReplay`, `soDoesOneThatAsksAfterTheReplayHasBegun` and `oneThatSpeaksBeforeItAsksIsLoggedOutOnlyOnce`.
