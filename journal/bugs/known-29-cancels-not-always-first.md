# Open: a cancel waits for what is ahead of it in its own socket

**Found by** reading.

**How it showed.** With scripted replicas, in two ways. The second is fixed.

- At a full gateway, a cancel behind 5,000 orders of its connection was answered after all of them.
- A cancel waited in West for a primary, and needed a lookup. Another firm's later order reached the new primary first.

**Cause.** A socket is read in order. And only the primary's miss ends a lookup, so the cancel was not yet among the held ones that new orders wait for.

**Fix.** A port sends a new primary no orders until the cancels that were being looked up have gone, or for 150 ms (`SoughtCancels`).

No gateway can see a cancel before it has read the bytes ahead of it, and most of those may be in the client's own buffer. Reading ahead would gain only what a reject costs beyond a read, so that wait is bounded instead:
the orders ahead are shed after 120 ms, and [the connection is closed](known-25-pipelined-answers-over-2s.md) after 1.5 s. A pipeline of nothing but cancels, reduces or queries is read to its end, however long that takes, since closing it would drop cancels.
The test's cancel has not even left its client when the orders ahead are answered, so no change to a gateway can pass it. A library could keep a second connection for cancels; that was not tried.
A cancel on another connection waits for one turn of the gateway, as any request does, and then passes the queue.

**Cost.** After a takeover, a text port with such a cancel sends its first orders a round trip later.

**Test.** `LookedUpCancelTest`, `CancelsServedFirstTest` and `UnboundedPipelineTest`, whose `aCancelPassesTheOrdersThatWaitInItsSocket` is expected to fail.
