# The first requests of a new series of FIX numbers were never asked for

**Found by** a model tester.

**How it showed.** An engine began again at 1, stored five cancels, and logged on as 6. The gateway asked from 3, where the old series' mark stood, so two cancels had no answer.

**Cause.** A mark was taken for an old series' only if its number was above the Logon's.

**Fix.** A client that lacks message 1, or anything that it has confirmed, may have a new series, so the gateway asks for all of its messages. Their times tell those that were answered.
NextExpectedMsgSeqNum shows that in the Logon. Otherwise the first ResendRequest does, and the gateway then asks a second time, and skips what it has taken meanwhile.

**What the fix's tester found.** The client's answer to the first request was then held behind a gap, and over 256 KiB of it ended the connection before the mark said "ask for all". Those messages are now dropped, since the second request brings them again.
The gap fill also waits for that mark, for up to a second after the Logon, so that a client whose gateway dies meanwhile asks from 1 again.

**Cost.** An engine whose receipt was false sends its whole series again.

**Test.** `ReceiptsTest.aNewSeriesIsAskedForFromItsFirstMessage`, and the one after it.
