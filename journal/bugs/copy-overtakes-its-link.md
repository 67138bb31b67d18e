# Open: a chain is called ambiguous if a copy of one link overtook the link before it

**Found by** the [simulator's text clients](../text-simulator.md), in seed 3422 at abaae84c. It has not been tried on a real cluster.

**How it shows.** An amendment B, which names a replace A, is sent on two connections to one port. The port reads one copy, then A, then the other copy. A and the second copy fail, and the first is called in doubt.
A cancel names B, and only then is the first copy sequenced. The cancel gets Invalid, though no ID was given to two orders. No order is touched, and the answer asks for the first ID.

**Cause.** The first copy knew nothing of A, so it is journaled as naming A, and meets no order. The resolver passes over such a copy if A is later in the cancel's list.
But the gateway has looked A up, found it unused, and left it out of the list. So the copy looks like a reuse of B for another order.

**What is left to try.** No fix was attempted. Keeping A in the list, marked so that no use of it counts, should do. That changes a message between nodes, and lengthens the lists that lookups exist to shorten.
Passing over every late use that met no order is simpler, but one that only seems late may be what the sender meant. The cancel would then reach the wrong order.

**Test.** `LongChainTest.soItIsIfThatCopyWasInDoubtAndIsSequencedLate` is expected to fail. The case before it leaves the late copy out, and passes.
