# A FIX session was logged out for the resend that the gateway had asked for

**Found by** the model tester of the gateway's fixes. [Closing a connection that outruns its gateway](known-25-pipelined-answers-over-2s.md) caused it, so no release had it.

**How it showed.** A session had 150,000 unconfirmed orders. Each logon asked for them, took over 1.5 s to read them, and ended in a Logout, so the cancel behind them was never read.

**Cause.** The limit counted messages from before the Logon, which a client can't send more slowly, and which no mark had covered.

**Fix.** The time starts when the last of them has been read.

**Cost.** None.

**Test.** `OverrunTest.aResendThatTheGatewayAskedForIsNoOverrun`.
