# A cancel is called ambiguous if an ID of its chain was reused before its lookup

**Fixed in 0.5.0,** where [the journal names the order](../chain-roots.md). The IDs between a request's reference and its root no longer count, so the cancel reaches A. `FailedLinksTest` tells the story. The rest of this page is about 0.4.0.

**Found by** the model developer who added [that lookup](id-reused-elsewhere-redirects-request.md).

**How it shows.** A replace B of order A fails, and so does a replace C that names B. Another port gives B to order Z before C's gateway has looked B up. A cancel of C gets Invalid, and A rests.
No order is touched, and the answer asks for the first ID, which works.

**Cause.** C meant Z if B was sequenced before C came, and A otherwise.

**Why no fix is possible.** No measurement shows how a round trip divides between its two directions. So a run with the reuse just before C, and one with it just after, can give every node the same messages and clock readings.
Cancelling either order is wrong in one of them. Journaling C would order the two, but C has failed because it could not be journaled.

A reuse that is later by a whole trip could be proven so. That matters only while the gateway can't make its lookup, and was not built.
