# Fills that a FIX client asked for again were never replayed

**Found by** a model tester.

**How it showed.** An engine answered a TestRequest, asked for the fills before it 15 ms later, and disconnected. Its next logon replayed none.

**Cause.** The receipt's mark was still being written, and the closed session never tried its withdrawal again.

**Fix.** The gateway goes on until the journal has it. If a successor has the mark by then, it lowers that one, whose client is logged out and gets the replay.

That write dies with its gateway. So from level 7 a mark also has the MsgSeqNum of its receipt. If the next logon expects or asks for an earlier message, the mark goes back to where that connection began.
At first only its position did, so the client never got a lost reject or a lost News of a cut. A model found that by reading, and two cases of `ReceiptsTest` showed it.
A ResendRequest gets a Logout in place of its gap fill, so the client asks again until the journal has the change.

**Cost.** A few bytes in each mark. An engine that has lost messages which it confirmed gets that whole connection's reports again, and without NextExpectedMsgSeqNum logs on once more.

**What 0.5.0 left,** and [revocable reports](../revocable-reports.md) have since ended for all but very late withdrawals. If the gateway dies and the next logon resets the numbers, the journal and that logon are the same as after a true receipt. Only replaying a whole connection at every reset would be safe.
A shard that is away for all of the next connection misses the evidence too. That now loses nothing, since [a shard that has missed a logon](../one-holder.md#fixs-marks) doubts its mark anyway.

No design can both keep these reports and trust a receipt. Take two runs that differ only in a ResendRequest, which the gateway reads just before it dies. Nothing else has seen it, and a reset logon says nothing of what was read.
So the next gateway does the same in both: it loses reports in one, or replays confirmed ones in the other. The request may name any message of the connection, so that replay would be of all of it.
It could be kept to connections whose gateway died, by a last mark at each close. That is not built: every resetting client of a lost site would get its whole day again, just as the others take over its load. ReplayAll mends a false receipt.

**A late Reject.** This proof was once said to cover a Reject of a confirmed report too. It doesn't: an engine that keeps its numbers sends a BusinessMessageReject again when the next gateway asks, and that was ignored.
Such a Reject now takes the last connection's receipt back, as a ResendRequest does. So a logon's mark keeps that receipt's number even for a client that gives NextExpectedMsgSeqNum.
A Reject that the old gateway had dealt with just before its last receipt is asked for again too, and costs a needless replay.

The proof does hold if the next logon resets the numbers, or if the engine fills the Reject's place with a gap fill: that looks the same as a lost Heartbeat.

**Test.** `ReceiptsTest.aReceiptIsTakenBackThoughItsConnectionEndsWhileItIsWritten`, and the six that follow it. `soIsOneThatAnEarlierConnectionHadConfirmed` has the late Reject.
