# Open: a thread that moves hundreds of TLS sessions answers its callers late

**Found by** `halyard check`, after [a silent cut under 10,000 sessions](../machines.md#a-silent-cut-under-10000-sessions).

**How it shows.** Of 21,600 actions, 21 had no answer within 2 s. The first took 2,167 ms. No answer was wrong.

**Cause.** The Java library gives an action up after 1.9 s, on the thread that also dials and shakes hands. Each such thread had 208 sessions, which all moved at once, and it ran up to 1.2 s late.
A profile of the same move on loopback had no single cost to remove: key shares, the certificate's check and system calls each took 5 to 25%.

**Not tried.** A budget for handshakes in each turn, so that timers run between them. A program with few sessions on each thread is not affected.

**Test.** None. It needs real handshakes and a clock.
