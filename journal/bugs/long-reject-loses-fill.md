# A fill that was rejected with a long Text never came again

**Found by** a model tester.

**How it showed.** An application rejected a fill with a stack trace as its Text. The gateway rejected that reject, the next Heartbeat confirmed the fill, and no logon replayed it.

**Cause.** A reject was served like any message: in its turn, and after the checks of length, fields and header. Any flaw made it count for nothing.

**Fix.** A Reject or BusinessMessageReject counts as it is read, before any check, and gets no answer. A RefSeqNum or RefMsgType that can't be read may mean any of the connection's reports, so all come again.

**Cost.** A flawed reject can bring a needless replay.

**Test.** `ReceiptsTest.aRejectCountsWhateverItsFlawsAndGetsNoAnswer`.
