# A cancel was acked, and an order that had been resent stayed open

**Found by** a model tester.

**How it showed.** A new order was rejected, and the replace behind it was sequenced and refused. The order was resent, as the manual says. A cancel that named the replace got `REFUSED_NO_OPEN_ORDER`.
If the replace had been rejected too, the cancel was called ambiguous. With paused engines, each left about 25 of 5,374 orders open.

**Cause.** The connection dropped a link at any ack, though the journal never joins an amendment to a later order. And it took the resend for a reuse of the ID.

**Fix.** A link stays if its amendment came ahead of its order, and an order with the same ID and terms is [the same order](../chain-roots.md#one-rule-in-060).

**Cost.** A FIX or WebSocket order is noted in a table of hashes until its ack. A FIX order that is shed unread now has its terms read too. The first fix left that out, and the tester's script still failed.

**Test.** `ChainStoriesTest`, `ChainRootsTest`, FIX's `LateOrdersTest`, and the simulator's `ChainAudit`, which now requires it.
