# After a takeover, a name that came just after its use is called ambiguous

**Fixed in 0.5.0,** where [the journal names the order](../chain-roots.md). Names have no dates. On its own connection the cancel reaches its order through any takeover, and over HTTP it gives the first ID. `FailedLinksTest` tells the story. The rest of this page is about 0.4.0.

**Found by** reasoning about the [dating of names by stamps](chain-invalid-after-takeover.md), which left it.

**How it shows.** A replace A is sequenced. Within about a trip between sites, at a gateway that has not heard of A, a replace B names A, and fails. The primary changes. A cancel of B then gets Invalid, and the order rests.
No other order is touched, and a cancel that names the order's first ID reaches it. In the test below, it fails if B is sent 5 ms after A, and works at 7 ms.

**Cause.** A counts only if it was sequenced before B came, since a later A may be another order's. Only the lost primary knew that moment exactly.
The others date a batch by when they saw it final, or up to 1 ms later, so they can't prove it.

**Why no fix is possible.** Take two runs, with West cut off in both. In the first, A is sequenced for order Z just before B comes. In the second, North's gateway had rejected an A of order Y, and A is used again for Z just after B comes.
North is then lost, and its reject with it. West's clock is known only to within a trip, so the survivors can have the same messages and clock readings in both runs. Cancelling Z is right in the first, and [the wrong cancel](rival-takes-id-in-flight.md) in the second.

| option | why not |
| --- | --- |
| Journal failed requests, and let the shard resolve names in sequence. | Requests fail just when no primary can be reached, and are owed their answers in 2 s. |
| Date batches by their arrival. | It narrows the gap to a one-way trip, and doesn't close it. |

The answer doesn't say that the order is gone: it asks for the first ID.

**Seeds.** Three of 3,000 with text clients show it at abaae84c. The gap is as wide as the trips by which the date travels, so a distant site has far more than 5 ms.

| seed | the primary changed by | B was sent after A's stamp by | B's proven date was early by |
| --- | --- | --- | --- |
| 3438 | a cut | 9 ms | 26 ms |
| 5384 | a handover | 15 ms | 35 ms |
| 5908 | a lost disk | 9 ms | 19 ms |

`ChainAudit` doesn't excuse these. A primary accepts an estimate of its own gateway's date for such a chain, but has only proofs of an earlier primary's stamps. Estimating those too might narrow the gap, and has not been tried.
