# A chain was called ambiguous if a copy of one link overtook the link before it

**Found by** the [simulator's text clients](../text-simulator.md), in seed 3422 at abaae84c and seed 1071 at b13e822a. It has not been tried on a real cluster.

**How it showed.** An amendment B names a replace A, and both fail at one port. A copy of B is sequenced, from a port that had not read A. A cancel of B at the first port got Invalid, though no ID was given to two orders.
That needs the copy to be later than the cancel, as in seed 3422, or the cancel's gateway not to have heard of it, as in seed 1071, where its site was cut off. No order was touched.

**Cause.** The copy is journaled as naming A, and meets no order. The resolver passes over such a copy if A is later in the cancel's list.
But the gateway had looked A up, found it unused, and left it out of the list. So the copy looked like a reuse of B for another order.

**Fix.** A list also has the first 8 IDs that it leaves out. They take none of its places for names, and nobody looks them up. The resolver only compares them with the unused ID that a copy names.
So it passes over no copy that it would not have passed over before the lookup. Passing over every late use that met no order would be simpler, but one that only seems late may be what the sender meant.

[A copy that ends further back](long-resend-hides-its-link.md) is still not known for one. Nor does this help [a reuse before the lookup](reuse-wins-the-lookup.md), [one ID at two sites](id-of-two-orders-at-once.md) or
[a name just after its use](name-just-after-its-use.md). There the use leads to another order, or to the only one that the gateway could mean, and what is missing is which came first.

**Cost.** A list between nodes can be up to 336 bytes longer, if its chain has failed requests. A replica of 0.3.0 is sent the old list, and keeps the bug. Nothing stored has changed.

**Tests.** `LongChainTest.soItIsIfThatCopyWasInDoubtAndIsSequencedLate`, the cases after it, and `NameResolverTest`.
