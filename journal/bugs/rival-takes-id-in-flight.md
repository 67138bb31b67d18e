# Partly open: an ID that another port takes while an amendment is on its way can redirect it

**Found by** the [simulator's text clients](../text-simulator.md). It is what [resolving names at the primary](id-reused-elsewhere-redirects-request.md) left.

**How it showed.** A request B, and an amendment that names B, are pipelined. While they wait, another program of the firm gives the ID B to another order, at another gateway or interface, and that is sequenced first.
The amendment reached the other order.

**Causes.**

1. A use of B counted as earlier if its stamp was before the gateway's time of day when the amendment came. In seed 105 that clock was 7 s ahead, and the reuse came 0.3 s later.
2. A replace that was over 8 deep in a pipeline, whose first reference its port had not heard of, followed B whenever that was sequenced.

**Fix.**

1. `ReplicaClock` bounds each replica's time of day by the monotonic clocks. Whenever names are listed, a date that is past a replica's upper bound becomes its lower one.
   Using the lower bound always would be simpler, but it is early by a one-way trip, so a chain through an ID that has just been acked elsewhere would be refused.
2. The first name of a cut list is sure if it leads where the chain's root does. Otherwise it has its usual limits.

**Cost.** Three comparisons of clocks for each dated name. One replica with a slow clock makes all dates of its shard early, and then only positions prove that a use came first.
A deep pipeline whose root has left the sequencer's ring asks the matcher about each replace. Nothing was timed.

**Still open.** The primary's clock may be set back so shortly before the reuse that no status has told the gateway when the amendment leaves. And a gateway's clock that is ahead by less than
a round trip to the primary goes unnoticed, so a reuse within that margin counts as earlier. A primary that kept its recent positions by its monotonic clock would end the first.

**Test.** In `LongChainTest`: `aGatewayWhoseClockIsAheadFollowsNoLaterReuse`, `norDoesAPrimaryWhoseClockIsSetBackWhileTheCancelWaits` and `aReplaceDeepInAPipelineFollowsNoLaterReuse`.
`evenIfNoStatusHasToldOfThatYet` is expected to fail. The simulator always checks `NO_RIVAL_ORDER`.
