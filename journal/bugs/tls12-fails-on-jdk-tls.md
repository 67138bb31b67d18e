# On the JDK's TLS, OpenSSL's clients could not use TLS 1.2

**Found by** the model tester of outside clients and tools. [The fix for QuickFIX/J](quickfixj-cannot-log-on-over-tls.md) caused it.

**How it shows.** Without BoringSSL, as on ARM, Python, Node and `openssl s_client` end the handshake with `unexpected_message`.

**Cause.** A session timeout of over a week keeps the JDK from sending tickets. In TLS 1.2 it still promised one.

**Fix.** `TlsContexts` also turns off the ticket extension. That alone would not do, since the timeout is what stops TLS 1.3's tickets.

**Cost.** The JDK has that switch only for the whole process, so it is set only when a node serves clients.

**Test.** `OutsideTlsClientsTest.theJdksTlsServesAClientThatAsksForATicket`, with BoringSSL as the client.
