# QuickFIX/J couldn't log on over TLS 1.3

**Found by** the model tester of the clients.

**How it showed.** With the manual's TLS settings, QuickFIX/J 2.3.1 didn't see the Logon's answer until the gateway sent something else. With HeartBtInt 30 it timed out at every attempt. The sample settings' 1 s hid that.

**Cause.** BoringSSL sends its session tickets with the first write, which is that answer. The client's TLS library, MINA 2.1.4, seems to read no further than a ticket until more bytes come. We didn't trace it, but without tickets it logs on at once.

**Fix.** No port gives TLS 1.3 tickets under BoringSSL. The JDK's TLS has no such switch, but gives none that would last over a week, so clients' ports ask it for eight days.
Sending them earlier would only make it rarer, since a slow client can still read a ticket and the answer together.

**Cost.** Every TLS 1.3 connection has a full handshake. That takes no more round trips, but a signature more than a resumed one. Not measured.

**Test.** `TlsTest.aStockInitiatorLogsOnOverTls13WithoutWaitingForAHeartbeat`. It passed once with the JDK's TLS too, where it was not tried without the fix.
