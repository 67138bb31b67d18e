# Cancel-on-disconnect: a request covers what it has seen

## The problem

Until feature level 9, a session had one guard on each shard. Orders wrote it, and so did requests, which may arrive long after their connection has closed. It then took all the session's orders.
So the code had to work out which write came last, from generations, holders and disconnects. Sharers have no such order. Seven bugs were open, and two needed no fault.

## The rules

An order is *untied* if a connection without the option placed it. The others, HTTP's too, are *tied*.

| rule | | where |
| --- | --- | --- |
| Cover | A request names `asked`, what its gateway knew when it came. It covers all untied orders, or none if one lies past that. Holders' orders don't count against a holder. | `GuardMarks`, on the matcher |
| Period | It names `heard`, what was known at the client's last message. It sets the period and covers tied orders if that has reached the session's *marks*. Its own core's last request, or its holder's, counts as heard. A sharer's must reach the holder's entry too. | `GuardRequests` |
| Release | A connection's first untied order on a shard ends the guard. An action with the option starts one, for tied orders. | `GuardEffects` |
| Mark | A request that sets the period moves it, and so do a release and a disconnect that takes tied orders. Holders move a mark of their own, which a new generation clears. | `GuardEffects`, `GuardMatcher` |
| Debt | A core sends one request for each session, until it is answered. A connection that lacks its guard asks again when its client speaks. | `GuardDebts`, `ShardLease` |

After an override, the primary lowers an older era's positions to the cut.

An exhaustive search of these rules, for two gateways and three connections, held in about 940,000 states, and each of 24 weakened rules failed in it. It had no time, amendments, quotes or levels.

| option | why not |
| --- | --- |
| Another tie-break between owed requests. | Five had been added, and each left a case. |
| The guard belongs to the order, and a request dies with its connection. | It drops requests from a cut, and a delayed request still takes later orders. Its bit is kept. |
| A position alone. | A tied order can be sequenced behind a later untied one. Covering both is unsafe, and covering neither leaves orders open. |
| The bits in an action's sender word. | A holder's tied order would gain 8 bytes, and level 8 stored names that use all 63 bits. Above the session they take 2. |
| A control for each release. | Every connection would add an entry to every shard that it trades on, guard or no guard. |

## What building it added

| case that the search lacked | rule |
| --- | --- |
| A gateway wakes from a freeze, and reads of a later order before it reads the request. | `KnownHistory` keeps 3 s of what was known when. A message counts as of its arrival at the host. Only one machine's clock is used. |
| An idle core's links rest, so it knows an old position. | A gateway's cores share the latest. |
| [A closed sharer's order comes late](bugs/order-in-doubt-ends-guard.md). | A first order names what was known at its connection's logon. The guard keeps [where it was confirmed](bugs/earlier-sharer-still-releases.md). |
| [That logon was at a gateway that lagged](bugs/successor-at-lagging-gateway-releases-nothing.md). | It counts from the end of the primary's silence. |
| [A new holder's request comes late](bugs/late-holder-overrules-later-decisions.md). | Its generation clears no mark of a sharer, or of a guard that ran out, [whatever holders did since](bugs/holders-mark-hides-sharers.md). |
| A replace is acked, and the request is still on its way. | An amendment with the option ties its order, unless [it is refused](bugs/refused-replace-ties-order.md) or a disconnect under way has already judged it. |
| A quote keeps a side. | The side takes the quote's tie. No side is kept while any sweep of its session runs. |
| Every connection is named again after a takeover. | That is no request, and journals nothing. Nor does a renewal that changes nothing. |

`GuardSearchTest` plays random stories with all of these, and `GuardPromises` judges them by what clients did and heard. A third begin at level 8. Those were weak on stale requests: without the rule Period, 60 of them still passed. So others now begin with a late holder, and `CarriedGuardSearchTest` plays both kinds on two shards.
`GuardAudit` checks each disconnect's scope in every seed of the simulator.

## A request that another shard has

A gateway may die when only some shards have a request. Each gateway's first core notes holders' requests in the streams, and after 2 s offers one to the shards that haven't shown it (`GuardCarrier`).
The request is journaled with what its gateway knew of every shard, so the offer is one more late copy of it, and the rules above make it safe.

| option | why not |
| --- | --- |
| Offer position 0, so that an entry doesn't grow with the shards. | It was built first, and [was stale behind anything that a sharer had ever done](bugs/carried-guard-misses-after-any-sharer.md). |
| Carry sharers' requests too. | They have no generation, so nothing says which of them a shard already has. |
| Carry it when the guard runs out on the first shard. | A lost site's sessions would each be offered by every gateway, from every shard to every other. |

## Cost

`halyard costs` against the commit before, once for each flow and on a busy machine, where a change under 10% is noise. These are ratios of CPU time for a plain order:

| flow | gateway | sequencer | standby | matcher | indexer | a gateway's turn | a crew's turn |
| --- | --- | --- | --- | --- | --- | --- | --- |
| quotes | 1.01 | 1.01 | 1.03 | 0.99 | 1.08 | 1.04 | 1.05 |
| trades | 1.03 | 1.01 | 1.05 | 1.00 | 0.99 | 0.99 | 1.05 |

A plain order gains a test of one bit in the gateway, and a bit and one store in the matcher. Orders with the option were not measured.

A tied order, or a connection's first on a shard, takes 2 more bytes in the journal and the history. A request is now an entry even if its period is in force. A session's row grows from 64 bytes to about 90 once it has a generation or a mark, of which an order touches the same cache line as before.
A client whose guard has ended waits for its own next message, and no longer for the next renewal.

## What is left

- A request that no shard has dies with its gateway, and so does a sharer's on the shards that lack it.
- If either is a sharer's, nothing shows whether a request followed an order that its gateway hadn't heard of. The orders stay.
- Likewise, a request at a cut-off gateway is stale behind a sharer's decision or a run-out that the gateway hadn't heard of, even if it came later.
- [Past 24 shards](bugs/carried-guard-misses-after-any-sharer.md), a carried request has seen nothing.
- A client that dies just after another's release looks like one that died just before. Its orders stay.
- Level 8 leaves no marks. A sharer's request that is owed across the raise can take what another sharer placed before the raise, as it could before. So can a holder's that is carried just after the raise.

Once `OLDEST_PEER` is 9, delete `Level8Requests`, `PresenceEntry.Request` and `Leases.decideAtLevel8`.
