# Bytes that the network released during a takeover passed the next connection's action

**Found by** the simulator, with seed 19418, once a change to the gateway's timing had moved it.

**How it showed.** A client left a gateway that was cut off, and had a reduce sequenced through another. Its old connection's order arrived 1.3 s late, 39 ms after a new primary had opened, and was sequenced behind the reduce. The manual had this as an exception.

**Cause.** Input that comes after an epoch has opened doesn't wait for its start to be final. The reduce lay just before that start, so the gateway's stream had yet to show it, and its fence had died with the old primary.

**Fix.** Input that ends a silence of 0.35 s waits for that start, or for the usual proof that its connection is in use. The libraries ping more often, so their takeovers take no longer, and they leave a silent gateway only after 0.3 s, to which a takeover adds its timeout.

**Cost.** A quiet client's action in the first round trip of a new primary waits up to 100 ms.

**Test.** `HeldBytesAtTakeoverTest`. Slow disks hold the window open, and a one-way cut keeps the fence from the old gateway. Seed 19418 is still in `SeedsTest`.
