# A session's only program was told that a later one had taken over

**Found by** a tester's crowd on a busy machine: 21 of about 300 programs in 50 s, with no fault.

**Cause.** [Ages](../generations.md#ages) rested on bounds that no program could be later than itself. But the lower bound was taken when a gateway got round to the connection, so a logon that had waited made its program seem younger.

**Fix.** Two connections of one program are never compared. The bound is now from before a WebSocket's handshake is answered, or from when a binary socket was last empty.
That doesn't cover the network, so a binary client gives an age in `Generation` only once its logon is answered, as the library does.
The gateway ignores one that comes with the logon, or before the answer has left. If the network holds the two up by different times, nothing shows that the client has broken that rule.

**Test.** Four cases of `RankedProgramsTest`.
