# Open: after a takeover, a name that came just after its use is called ambiguous

**Found by** reasoning about the [dating of names by stamps](chain-invalid-after-takeover.md), which left it.

**How it shows.** A replace A is sequenced. Within a few milliseconds, at a gateway that has not heard of A, a replace B names A, and fails. The primary changes. A cancel of B then gets Invalid, and the order rests.
No other order is touched, and a cancel that names the order's first ID reaches it. In the simulator, it fails if B is sent 5 ms after A, and works at 7 ms.

**Cause.** A counts only if it was sequenced before B came, since a later A may be another order's. Only the lost primary knew that moment exactly.
The others date a batch by when they saw it final, or up to 1 ms later, so they can't prove it.

**Not tried.** Dating batches by their arrival would narrow the gap to a one-way trip, but not close it. Giving A the benefit of the doubt would bring back [the wrong cancel](rival-takes-id-in-flight.md).

**Test.** `NameJustAfterItsUseTest`, whose second case is expected to fail.
