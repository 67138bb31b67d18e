# A thread that moved hundreds of TLS sessions answered its callers late

**Found by** `halyard check`, after [a silent cut under 10,000 sessions](../machines.md#a-silent-cut-under-10000-sessions).

**How it showed.** Of 21,600 actions, 21 had no answer within 2 s. The first took 2,167 ms. No answer was wrong.

**Cause.** The Java library gives an action up after 1.9 s, on the thread that also dials and shakes hands. Each such thread had 208 sessions, which all moved at once, and it ran up to 1.2 s late.
A profile of the same move on loopback had no single cost to remove: key shares, the certificate's check and system calls each took 5 to 25%.

**Fix.** A client's loop takes only a few steps of handshakes in each turn, so timers run between them (`HandshakePace`). Those that have begun go first.
A thread that runs late also [gives up sooner](known-28-cancel-held-without-gateway.md). The run on separate machines was not repeated.

**Cost.** A turn of the loop for every one or two steps. A mass move's length was not timed again.

**Test.** `ManyHandshakesTest`. Before the fix, its 40 handshakes ended in two turns.
