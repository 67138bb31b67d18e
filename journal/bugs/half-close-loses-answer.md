# An HTTP client that shut its sending side got no answer

**Found by** the model tester of outside clients and tools.

**How it shows.** An order from `nc -N` rests, and the connection closes with no byte sent. An engine's `/readyz` did the same.

**Cause.** Netty closes a socket at the end of its input, and so did our TLS at a close_notify.

**Fix.** A protocol may ask `ReadGate` to tell it of that end, behind all the input. Both HTTP servers do, and close once they have answered. A socket that is closing gently also sends its last words first.

The first attempt still cut long answers short. Netty 4.2.21 and 4.2.22 take a socket that waits for no event out of epoll, and later try to modify that entry, which fails and closes it.
`LastingEpoll` keeps one flag set. At first that was done by reflection, until [a public way](../true-prices.md#netty) was found. With five such clients that read nothing, the gateway used no more CPU than when idle.

FIX, WebSocket and the binary protocol still take the end of input for a disconnect. It can't be told from a client's death, which must start the grace period and the fence at once, and their reports come again at the next logon.

The JDK's TLS 1.2 answers a close_notify at once and sends nothing more, so without BoringSSL the answer was still lost. That version shows each record's kind in the clear.
`FallbackTls` therefore keeps an alert from the JDK, and takes it for the end of input. It is not authenticated, but neither is TCP's own end, which has the same effect.

**Cost.** An HTTP client that has gone keeps its connection until its answers are written.

**Test.** `HttpRulesTest.aClientThatHasShutItsSendingSideGetsEveryAnswer`, which also fails without the flag, and `HttpServerTest`. `OutsideTlsClientsTest.andAnswersOneThatHasShutItsSendingSide` covers the JDK's TLS. BoringSSL was tried only on real processes.
