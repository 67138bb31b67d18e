# Open: an ID that another port takes while an amendment is on its way can redirect it

**Found by** the [simulator's text clients](../text-simulator.md), in 2 of 400 seeds. It is what [resolving names at the primary](id-reused-elsewhere-redirects-request.md) left.

**How it shows.** A request B and an amendment that names it are pipelined, and both wait. Meanwhile another program of the firm gives the ID B to an amendment of Z, at another gateway or interface, and that is sequenced first.
The waiting amendment then reaches Z. A client is safe if no two programs give one ID to different orders at once.

**Cause.** The primary finds B sequenced, and takes it for the B that was named. Both seeds have clock faults, and each name has a limit in time of day, but they have not been traced.

**Fix.** None. The same race with a new order as the rival showed in seven more seeds, and is fixed.

**Cost.** None, since nothing was changed.

**Test.** The simulator's `NO_RIVAL_ORDER`, which is [checked on request](../../docs/simulator.md#text-clients).
