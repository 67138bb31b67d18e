# A refused copy of a replace can lead a cancel to a later order

**Fixed in 0.5.0,** where [the journal names the order](../chain-roots.md). An amendment that met no order now leads nowhere. `FailedLinksTest` tells the story. The rest of this page is about 0.4.0.

**Found by** the model tester of the fixes to chains, with a fuzzer. 0.3.0 has it too.

**How it showed.** Order x rested. Its replace a, and a's replace b, failed at one gateway. The client resent b at another, which refused it for having no open order. With everything answered, it gave the free ID a to a new order. A cancel of b at the first gateway ended that new order, and x stayed open.

**Cause.** `NameResolver` lets an amendment that met no order lead on to a later new, since a replace may overtake its order. It did so even when the cancel's own list said that this ID was a failed link.

**A partial fix.** If a name leads to such a link, and the link's order came after that name, the chain is ambiguous. The venue can't tell it from a client that reused both IDs, so the request is invalid and touches no order.

**Cost.** The client must then cancel by the first ID.

**Still open.** The model tester of that fix reached the new order wherever the list lacks the link:

- The cancel comes at the second gateway, even with `first_id`. With `earlier_ids`, as the Python client sends them, it is invalid.
- Another replace names b first, and is refused too. Its ack ends the list of a cancel that names it.
- The link is more than 8 back, as after nine cancels that each name the last, or the replica is of 0.3.0.

**What is left to try.** Let no refused amendment lead to a later new, unless the list ends at that new. A cancel that names only a replace which overtook its order would then be invalid, where it works today.
