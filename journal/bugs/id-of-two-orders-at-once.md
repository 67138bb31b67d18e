# A cancel is called ambiguous if two sites gave its ID to two orders at once

**Fixed in 0.5.0,** where [the journal names the order](../chain-roots.md). The cancel is still invalid, but that is now a true refusal that no clock decides: another session has the ID for another order. The first ID works. `FailedLinksTest` tells the story. The rest of this page is about 0.4.0.

**Found by** the model that compared the manual with that of 0.3.0. [Dating names by proof](rival-takes-id-in-flight.md) caused it, and the manual had been changed to allow it.

**How it shows.** A new order B is sequenced in North. Less than a one-way trip later, a gateway in West reads a replace of A with the ID B, and a cancel that names B. The cancel gets Invalid, where 0.3.0 cancelled the order B.
No order is touched, and the same cancel works once its gateway has heard of B.

**Cause.** The cancel means the new order only if that was sequenced before the cancel came.

**Why no fix is possible.** As with [a reuse before the lookup](reuse-wins-the-lookup.md), a run with the new order just before the cancel, and one with it just after, can give every node the same messages and clock readings.
0.3.0 took each link to be even, and so could cancel a wrong order in the second run. That is worse, so it was not brought back.
