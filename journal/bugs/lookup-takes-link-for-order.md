# A chain was called ambiguous if a lookup took one of its links for an order

**Found by** the [simulator's text clients](../text-simulator.md), in seed 1172 at b13e822a. It has not been tried on a real cluster.

**How it showed.** A replace A was sequenced, but its connection closed before the ack. B, which named A, was invalid. C named B, and was sequenced only through another gateway, which knew nothing of B.
More failed requests followed from C at the first gateway. A cancel of the last got Invalid, though no ID was given to two orders. No order was touched.

**Cause.** The lookup of C ended at the unused ID B, and that of A at the chain's beginning. The gateway took these for two orders, and ended the list at A, as if nothing behind it could matter.
A was sequenced after B had named it, so it counts only if it agrees with the chain's beginning, which the list lacked.

**Fix.** A lookup that ends at one of the next links of its own chain has found no order, so the list goes on. It is then the list that the gateway would have sent without that lookup.
A list's last two places still end it, since no lookup could shorten it, and the cancel would get retryable rejects for ever.

**Cost.** None between nodes: only the gateway has changed.

**Tests.** `LongChainTest.aLookupThatEndsAtALinkOfTheChainHasFoundNoOtherOrder`, and the case after it.
