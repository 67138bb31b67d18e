# An ID that another port took while an amendment was on its way redirected it

**Found by** the [simulator's text clients](../text-simulator.md). It is what [resolving names at the primary](id-reused-elsewhere-redirects-request.md) left.

**How it showed.** A request B, and an amendment that names B, are pipelined. While they wait, another program of the firm gives the ID B to another order, at another gateway or interface, and that is sequenced first.
The amendment reached the other order.

**Causes.**

1. A use of B counted as earlier if its stamp was before the gateway's time of day when the amendment came. In seed 105 that clock was 7 s ahead, and the reuse came 0.3 s later.
2. A replace that was over 8 deep in a pipeline, whose first reference its port had not heard of, followed B whenever that was sequenced.
3. A list whose first and last names lead to one order counts as a chain that was sent again. In seed 153 a request between the two named its own ID, B, so both names were B.
4. A port makes a reuse of B wait for the requests that name B, but did so only if it had read a request with that ID. In seed 73 it had not, and a cancel with the ID B passed the replace that named it.
5. FIX made no note of a new order that it could not read, so a request that named it followed any use of its ID (seed 12).

**Fix.**

1. A name is dated by the gateway's monotonic clock. The primary takes the least that its own clock can have shown then, and looks up the position that it had sequenced by that moment (`PositionTimeline`).
   Earlier moments are [dated by stamps](chain-invalid-after-takeover.md).
2. The first name of a cut list is sure if it leads where the chain's root does. Otherwise it has its usual limits.
3. The two names must differ, and the last must not have been a new order's.
4. An unheard ID gets a stand-in, which later amendments with that ID wait for.
5. The order is noted for its own client. Only that seed tests it.

**Cost.** That moment is early by a one-way trip. So a request [gets Invalid](id-of-two-orders-at-once.md) if the ID that it names has two orders, and was sequenced less than a trip before. A client that has waited for that ack would have to outrun the sites' own link.
An estimate, which assumes an even link, still counts for a name that leads to no order, and for a chain that begins with an ID which its gateway has never read, if no name leads to another order. If that ID had failed at another gateway, the client must tell its chain, or it names whatever takes the ID.
A status query has only what its gateway has seen to go by.
A deep pipeline whose root has left the sequencer's ring asks the matcher about each replace. Nothing was timed.

**Tried first.** The gateway held its time of day to bounds on each replica's. That missed a primary's clock that had only just been set back, and a gateway's that was ahead by less than a round trip.
0.3.0 used the estimate for every name, and so followed a reuse within half of what a link's directions differ.
Proof alone refused sound chains in 4 of 100 seeds, where a client had just moved to West. None of those had two orders, so the estimate stays for them, and a copy that met no order is passed over.
That at first trusted the last name of a list which its gateway had ended early, and so reached a rival (seed 197).

A first name that led to its chain's root was also taken without a look at the others. In one text seed of about 1,000, a middle ID had just gone to a new order, and a rival gave the first name to the root's order.
It now counts only if no name behind it had gone to another order first. That costs a pipelined amendment up to seven more looks at the ring, and a question to the matcher if one is not there.

A status query that reached a rival was traced to a new order and its cancel that had both lost their IDs to one other order. Fix 3 covers that. Two more such seeds no longer replay, and were not traced.

**Test.** In `LongChainTest`: `aGatewayWhoseClockIsAheadFollowsNoLaterReuse`, `norDoesAPrimaryWhoseClockIsSetBackWhileTheCancelWaits`, `aCancelThatTakesAnUnheardIdWaitsForTheReplaceThatNamedIt`, `aChainThatGivesOneIdTwiceFollowsNoLaterReuse` and `aReplaceDeepInAPipelineFollowsNoLaterReuse`, with the cases beside them.
`OrderNamesTest.theGatewaysMonotonicClockDecidesWhetherAUseWasInTime`, `aFirstNameThatLeadsToTheRootIsARivalsIfTheChainHadLedElsewhere` and `aReuseJustAfterTheNamingIsNotFollowedHoweverUnevenTheLink` have a real primary. The simulator always checks `NO_RIVAL_ORDER`.
