# Open: a shard takes no orders while no running replica can look its old IDs up

**Found by** the models that wrote [the rebuild](../rebuild.md) and fixed [a leader without an index](leads-while-index-is-rebuilt.md).

**How it shows.** Orders get no ack until a rebuild ends, or the whole replica is back. No answer is wrong. Each case takes a fault in all three sites.

- All three replicas have lost their ID index, and the order's ID is random or the ranges are lost too. A [risk change](block-waits-for-index.md) may wait as well, once its firm has made 4,096.
- Two emptied replicas are still fetching older events, and the third is lost.

**Cause.** An order is sequenced only once its ID is known to be new, which takes the index or the events.

**Why no full fix is possible.** An ID may be anywhere in the part that can't be read, and taking it would break promise 3. In the second case, no running replica has that part at all.

**What is fixed.** Ranges that outlived the runs went unused, since a rebuild began at the log's start and no miss counted before it ended. A replica now indexes the log after its stored ranges first, and then takes IDs that rise, as both libraries' do. It still starts from the beginning if the ranges end inside one action's events, or in the archive.

Two slow paths of the same kind stay, and neither gives a wrong answer:

- A replica that still lacks one stretch of events, and falls far behind again, copies the second stretch before it counts.
- While a folder from before 0.3.0 builds its ranges, [IDs that count up may need the disk](../id-index.md). Past the disk's rate they get [honest rejects, behind the cancels](aged-index-rejects-orders.md). Using the old release's marks meanwhile was weighed and not built: they would have to be kept up to date and stored, in memory that the budget has given to the ranges.

**Tests.** `UnfitReplicaTest.ordersWhoseIdsRiseAreTakenMeanwhile`. Its `andOrdersAreTakenMeanwhile` and `BackfillTest.twoThatAreStillFetchingGoOnWithoutTheOnlyWholeOne` are expected to fail.
