# A refused copy of a replace led a cancel to a later order

**Found by** the model tester of the fixes to chains, with a fuzzer. 0.3.0 has it too.

**How it showed.** Order x rested. Its replace a, and a's replace b, failed at one gateway. The client resent b at another, which refused it for having no open order. With everything answered, it gave the free ID a to a new order. A cancel of b at the first gateway ended that new order, and x stayed open.

**Cause.** `NameResolver` lets an amendment that met no order lead on to a later new, since a replace may overtake its order. It did so even when the cancel's own list said that this ID was a failed link.

**Fix.** If a name leads to such a link, and the link's order came after that name, the chain is ambiguous. The venue can't tell it from a client that reused both IDs, so the request is invalid and touches no order.

**Cost.** The client must cancel by the first ID. A list tells of only 8 links that it leaves out, and of none to a replica of 0.3.0, so [a resend further back](long-resend-hides-its-link.md) is not covered.

**Test.** `LongChainTest.aRefusedCopyDoesNotLeadToAnOrderThatHasSinceTakenItsLinksId`.
