# At its limit of HTTP sessions, a firm could place orders but not mass-cancel

**Found by** a model tester.

**How it showed.** With 1,024 sessions in use, their orders were acked. Mass cancels, blocks, lists and cancels that named no session got 429.

**Cause.** Those run on sessions 0 and 65535, which counted towards the limit.

**Fix.** Those two always have room, also at a gateway that is full.

**Cost.** Up to two more sessions for each firm on each of a gateway's web threads.

**Test.** `SessionLimitTest`.
