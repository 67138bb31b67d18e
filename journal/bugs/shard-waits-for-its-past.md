# Open: a shard takes no orders while no running replica can look its old IDs up

**Found by** the models that wrote [the rebuild](../rebuild.md) and fixed [a leader without an index](leads-while-index-is-rebuilt.md).

**How it shows.** Orders get no ack until a rebuild ends, or the whole replica is back. No answer is wrong. Each case takes a fault in all three sites.

- All three replicas have lost their ID index.
- Two emptied replicas are still fetching older events, and the third is lost.

**Cause.** An order is sequenced only once its ID is known to be new, which takes the index or the events.

**Why no full fix is possible.** An ID may be anywhere in the part that can't be read, and taking it would break promise 3. In the first case, surviving ranges could clear IDs that count up. No attempt was made, since a session's other orders would still hold those up.

Two slow paths of the same kind stay, and neither gives a wrong answer:

- A replica that still lacks one stretch of events, and falls far behind again, copies the second stretch before it counts.
- While a folder from before 0.3.0 builds its ranges, [IDs that count up may need the disk](../id-index.md).

**Test.** `UnfitReplicaTest.andOrdersAreTakenMeanwhile` and `BackfillTest.twoThatAreStillFetchingGoOnWithoutTheOnlyWholeOne`, which are expected to fail.
