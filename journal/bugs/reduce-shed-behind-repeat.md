# A reduce was shed when it came right behind the repeat of its order

**Found by** the audit, whose check of cancels first failed on three reduces after takeovers.

**How it showed.** Over HTTP or a WebSocket, a client resubmitted an old order and pipelined a reduce of it. The reduce got `overload` at once.

**Cause.** The gateway [guessed](../http.md#any-id-of-a-chain) that the ID was that of a new in flight. The primary refuses a guess at an ID that is not among its latest, and only a cancel can be sent again without losing its place.

**Fix.** A reduce doesn't guess before its ID has been looked up.

**Cost.** On the text ports, a reduce of an order that has no ack yet waits for a round trip to the primary, and so do the session's orders behind it. A replace still guesses, and may get the retryable reject.

**Test.** `UnsentIdsTest.aReduceIsNotShedBehindTheRepeatOfAnOldOrder`, in the web module.
