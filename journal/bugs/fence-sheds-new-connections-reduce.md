# Just after a move, the new connection's reduces were rejected

**Found by** a search for why the audit's reduces got OVERLOAD, which had [another cause](reduce-shed-behind-repeat.md). The [connection fence](../fences.md) causes it.

**How it showed.** A session first acts in South, closes, and at once sends a reduce in West. It got a retryable OVERLOAD, and so did a mass cancel. Nothing was lost or reordered.

**Cause.** West's gateway hears of the old connection's fence only after the new connection's input, and so takes the new one for the one that was left.

**Fix.** A gateway can't order a fence and a logon that are within one trip of each other. So when a fence comes within 100 ms of the logon, the connection's reduces and mass cancels wait
for the usual proof that it is in use: later input, and 100 ms without a close (`Rivals.judgeUrgent`). A connection that was left gives none, even if its close is lost.

The primary answers a reduce that missed a fence with `Fenced`, which tells the gateway that all behind it was refused too, so it goes back to its place in the `Holds`. A plain reject doesn't tell that.
It is rejected after all if the session has something in the backlog, or sent it behind a mass cancel that was refused. New orders and replaces keep their prompt, retryable reject.

**Attempts that failed.** Letting a young connection go on after 100 ms, without later input, would sequence an abandoned one's action late whenever its close is lost.
Letting a connection of any age wait would reorder the actions of a client that moves without closing the old one.
A mass cancel's stand-in is a REDUCE too. Answered with `Fenced`, it was never sent again, and what followed it passed it.

**Cost.** A new message in the shard protocol. Such a reduce waits for the next ping and 100 ms, so up to 350 ms with the libraries, where a reject took one round trip.
A client that pings only once a second may get its reject at the reduce's deadline instead. A client that acts elsewhere within 100 ms of a logon, and keeps both connections alive, is using them at once:
its reduce or mass cancel may now be sequenced behind that action, where it was rejected.

**Test.** `ReconnectOrderTest`.
