# A revoked key's logon still wrote to its session's record

**Found by** a model that read the code.

**How it showed.** In the simulator, a key logged on at a gateway that had yet to hear of its revocation, and the primary journaled its rank. FIX marks take the same path, so it could also have confirmed a session's reports.

**Cause.** The primary asked [what a gateway had heard](revoked-key-trades-after-pause.md) for orders, risk changes and presences, but not for `ChangeSessions`.

**Fix.** It asks for those too. A gateway that hears of changed keys first fails the writes that it has yet to send, and the sessions that go on write again.
A closed connection's [withdrawal of a receipt](fix-resend-request-loses-fills.md) is still finished, since it only makes reports come again.

**Cost.** A logon that meets a revocation can take 100 ms longer.

**Test.** The simulator's `KeysTest.norDoesALogonWriteToItsSessionsRecord`.
