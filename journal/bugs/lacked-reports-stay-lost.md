# The manual overstated which confirmed FIX reports come again

**Found by** the model tester of the fixes.

**How it showed.** A session confirmed five fills and reconnected. It then logged on with a NextExpectedMsgSeqNum from before them, and none came.

**Cause.** A new sentence was too wide. [A logon takes back](fix-resend-request-loses-fills.md) only the last connection's receipts. The logon between had said that the client had those messages.

**Fix.** Only the manual changed. An engine whose store has been set back needs ReplayAll, as in 0.3.0.

**Test.** None.
