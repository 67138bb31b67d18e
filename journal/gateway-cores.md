# A gateway's cores

## The problem

Between 0.2.0 and 0.4.0 a gateway's action got no dearer, but its turn did, by about 1.1 µs an action. Nearly all of that came with [the shared uplink](uplink.md) and [the pools](worker-pools.md).
Even the worker that ran the uplink went through two mailboxes, a channel and an atomic pool of credit. Every turn asked each part of each shard whether it had work. With three interfaces, a default gateway had about 25 cores, and each kept waking.

A prototype whose threads had their own links took half the cores, and in a crowd three such threads beat one thread fed by three that only made socket calls.

## Decisions

- **A core is a thread with its own links.** A replica can't tell it from a gateway, so every argument about two gateways holds for two cores. The uplink's mailboxes, its second filter and its channels went, at both ends.
- **All protocols share the cores.** That is what makes own links affordable: a default gateway has 8, against 25. The listeners stay apart, so that a flood of handshakes at one port keeps nobody from another.
- **Binary sessions fill a core before the next is used, and text firms spread from the other end.** A text action costs ten times a binary one, and a firm can bring any number of sessions.
- **Housekeeping runs within 1 ms of any turn, and no more often** (`Chores`). No part has to say that it has work, so none can forget to. A quiet core does its chores in the turn itself. An answer to a query, a change of primary, a new session or a control runs them at once.
- **A batch leaves at the end of the thread's turn,** from a list of the links that have one. Before, the first attempt of each batch woke its own loop.

### Credit

| option | judgement |
| --- | --- |
| The whole window for each core | Triples what can wait at a primary in an overload, where a cancel can't pass it. Not built. |
| A third each | A gateway with one busy core could have 682 actions under way, which is 230,000 a second at 3 ms. Not built. |
| The old pool, which cores take from and give back to in each turn | Atomics in every turn, and a lock and wake-ups when it ran out. |
| **A third for sure, and whatever the others weren't using at their last tick** | A core reads only its own fields for each action. The window can be passed by two thirds, until the greedy core's actions are released. |

### A core without sessions

It must not be [cold](bugs/cold-port-rejects.md), so it keeps its links, the directory and its place in the history.

| option | judgement |
| --- | --- |
| It doesn't follow, and jumps to a status's position when a session comes | It would miss trips and busts, and every reader would need a second way to start. Not built. |
| It follows like any other | A packet for each block and each idle core, on the hot sequencer. |
| **The replica lets a link without topics rest for 50 ms,** and then sends one empty excerpt for all the blocks | The gateway needs no code for it. A control, or any request, ends the rest. |

The matcher only knows that a block has some rare event. A FIX mark is one, and a crowd makes thousands a second, so a rest that was broken for nothing isn't broken again.

**The wrong guess** was that this would be enough, with a rest of 10 ms. `halyard costs` agreed, since it sees no wake-up and its time passes only with actions.
On a calm machine at the peak, the p50 rose from 0.4.0's 3.8–4.1 ms to 4.5–4.8, and threads that carried no order took about 2.5 more cores. By our count, statuses, excerpts and the tick behind each woke every one of some 60 idle threads up to 1,000 times a second.

| option | judgement |
| --- | --- |
| One thread for all listeners, and cores that dial only when they are needed | Leaves 27 threads at the full rate, and placement must then avoid the cold ones. Not built. |
| An idle thread sleeps through its packets | The sequencers still send them, and a listener can't. Not built. |
| Rarer statuses, and longer limits on silence | A core would vouch for its listings for a second or two after it was cut off. Not built. |
| **Rarer statuses while the first core hears that replica** | An idle core pings every 400 ms, gets a status for each ping and for each change, and has no 1 ms tick. It wakes its links when a session comes, or when the first core has any doubt or stalls. |

### The price at the replicas

A default local cluster's replica now has about 70 links, against 9. So its turn visits them only when one has asked for something or statuses are due, and it sends eight routine statuses a turn. All 70 would hold up a turn for about 0.4 ms, by the cost of a send.

## Each change

Ratios to 0.4.0 by [`halyard costs`](costs.md), from one run each on a busy machine, with one seed. All include the plain path for orders, which landed at the same time. They are from before links rested their statuses.

| | turn | gateway |
| --- | ---: | ---: |
| **as built** | **0.35** | **0.47** |
| chores in every turn | 0.71 | 0.48 |
| idle cores follow every block | 0.63 | 0.55 |
| 512 sessions spread over three cores, not two | 0.43 | 0.51 |
| all 512 on one core | 0.25 | 0.37 |

The last row flatters one core, since this method has no system calls, and those are most of a crowd's cost.

With resting links, an idle thread of a gateway woke 100 to 140 times a second and took 0.6 to 0.8% of a core, and one of a feed node about 190 times and 1.2%. That is from `schedstat`, in one run at 20,000 actions a second on a busy machine.

## In a cluster

A spike of 400,000/s from `halyard load`, on a new default venue and a 32-vCPU machine that ran nothing else. Times are in ms, for the worse near site. A *slice* is the median of the p99s of each 100 ms.

| | p50 | p99 | slice | cores of idle threads and feed nodes | cores that the host withheld |
| --- | --- | --- | --- | --- | --- |
| 0.4.0, first loads | 4.9, 4.1, 3.8 | 76, 23, 13 | 9.6, 6.0, 5.8 | 0.6 | 1.3, 0, 0 |
| before links rested, alternately with those | 4.7, 4.5, 4.8 | 22, 21, 26 | 8.8, 7.6, 8.2 | 1.9 | 0.1, 0, 0.2 |
| with resting links, a first load | 4.1 | 29 | 7.0 | 0.6 | 0.6 |
| the next load, with a beat of 100 µs for all | 3.9 | 9.4 | 7.6 | 0.6 | 0.5 |
| 0.4.0, a second load, in that series | 4.0 | 10.2 | 7.4 | 0.6 | 0.1 |

In the other twelve loads of the second series the host withheld 6 to 16 cores, and both releases had medians of 10 to 110 ms. So one calm run says that resting undid the loss.

**Half the cost of an action has bought no latency yet.** The near gateways' order cores still take 3.9 cores, or 3.5 with the beat, since they poll. So do the sequencers (3.5) and the relay (2). The generator takes 4.5 and West 3.2, so 22 of the 32 are busy.

### Plans of cores

On the venues of the second row, later loads ran with threads placed from outside. Each figure is one of three runs.

| plan | p50 | p99 |
| --- | --- | --- |
| none, on the fourth load | 4.8, 4.5, 4.3 | 11.4, 9.4, 9.1 |
| an ack's threads share 20 cores, which the others keep off | 4.4, 4.3, 4.3 | 9.5, 9.2, 8.1 |
| sequencers, gateways and relay pinned; matchers and senders on the rest of 22 | 4.2, 4.0, 4.2 | 11.3, 7.7, 8.6 |
| every busy thread of an ack's pinned | 3.9, 4.1, 3.8 | 20, 46, 15 |

No plan gains as much as a venue's not being new does. The last leaves the others about seven cores, and they starve. So the next steps are the first load's tail, and fewer busy cores, before any plan.

## Thresholds

A quiet gateway gives a core 256 binary sessions before it uses the next, and a busy one picks the least busy (`gateway/pool/Placement`).

Each core has its own stream of each shard, and can ack nothing until that is current. So a core that has missed over 65,536 entries calls the shard out of reach, and clients stay in another site.
If it has no sessions, it skips to where the primary is, as a new gateway would. One with sessions does so past a million entries and 1.5 s without a primary, and they log on again with their cursors (`gateway/session/GatewayCore`).
