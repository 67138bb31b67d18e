# A Java mass cancel of some accounts went to all of them

**Found by** a model tester, by reading.

**How it showed.** `MassCancel.ofFirm(...).within(5, 9)` left as a mass cancel of the whole firm.

**Cause.** The record is shared with the gateway, which narrows it for a firm that has lost accounts. The client protocol has no field for the range, and the client dropped it.

**Fix.** Both `massCancel` methods throw `IllegalArgumentException` for it, and send nothing. HTTP and the WebSocket, and so Python, already refuse a field that the scope doesn't use.

**Cost.** None. The manual never offered the range.

**Test.** `VerdictsTest`.
