# An invalid WebSocket request lost its number

**Found by** the model tester of the clients and connectors, with mutated requests.

**How it showed.** If `quotes` or `cursors` held anything but objects, and `request` came later in the message, the `invalid` had no number.

**Cause.** The parser stopped at that entry. It notes every other problem in sound JSON, and reads on.

**Fix.** It does the same here.

**Cost.** None.

**Test.** `SocketTest.aBadMessageIsRefusedAndTheConnectionGoesOn`.
