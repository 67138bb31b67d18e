# One flow control

0.1.0 had [three](overload.md): a queue and a rate controller in the primary, a throttle in the gateway, and a window in the Java client. They had some 55
constants, other clients had none of the last, and a storm of cancels or resubmissions went past all three. Now the primary gives credit, and the gateway has the only queue.

## What credit stands for

| option | why not, or why |
| --- | --- |
| Bytes that the primary has read | It says nothing of the matcher, which is the slower stage. |
| Attempts that have been acked | When a site is lost, acks take 70 ms and not 3. A window that covers that is no bound at all on other days. |
| **Attempts that have been matched, less those that only wait for a second disk** | Those are released ahead at 2 million a second, about what a matcher can take when they all become final. So one window of 4,096 serves both. |

Repeats count until the matcher has seen them, so a storm of resubmissions is held back like any other. They count [only against their own link and kind](pacing.md). Cancels have their own credit, and get seven of
every eight steps while both kinds wait.

## Whom to reject

We first shed by the age of a line's oldest order, as CoDel does. With one session flooding one instrument, only 119 of its 200 orders for
a calm instrument got through. Rejecting on arrival by the expected wait, with twice as long for a calm instrument, let all 200 through. It also answers at once, which spares the
client a cancel of an order that never entered. Age remains as a backstop, at 10 ms.

## Two things that are not overload

**Slow acks.** The gateway used to shed loud sessions whenever acks were 500 ms late. With disks that took 300 ms, that rejected 40 to 58% of a load that the venue
could carry. What the rule really guarded against was a gateway that can't keep up with its events, so it now asks just that.

**A stall.** Our first rule was that a queue which has stood for 50 ms is overload. A review ported a test of the old controller, which we had deleted with it: when the
primary stopped for 80 ms at 200,000 orders a second, 11,706 of 40,000 were rejected. The queue's clock now stops when nothing has been served for 10 ms, until the takeover timeout.

## A gateway that is full

Credit protects the shards, but the gateway's own thread is now the first limit, and its queue is in its clients' sockets. We first left that to the
orders' deadlines, since [shedding by age had collapsed before](overload.md#2-shedding-by-age-rejected-everything). That was wrong. An early reject matters because the client then doesn't cancel that
order, and cancels can't be shed. Now a connection that has not been read to its end for 120 ms has its new orders rejected until it has.

| 2 million/s offered to one shard, one run each, on different machines | deadlines alone | with that rule |
| --- | --- | --- |
| accepted a second | 1.14 million | 1.40 million |
| p99 of the accepted, ms | 1,729 | 451 |
| p99 a second after the end, ms | 365 | 7 |
| `fairness`: rows that ended unknown | 338,359 | 0 |
| `fairness`, one instrument flooded: others rejected | 21% | 6.4% |

The price is that one client which pipelines without a bound gets rejects sooner.

That rule alone still failed on a slower machine. The loudest sessions got 16 KB a turn like any other, so they never drained though all their orders were rejected, and their
cancels waited behind those. A connection that is being shed now gets 16 times as much.

| `surge --one-shard --capacity 600000`, three runs each | accepted a second | p99 of the accepted, ms | rows that ended unknown |
| --- | --- | --- | --- |
| 0.1.0 | 324,000 to 376,000 | 96, 154, 138 | 0 |
| the rule alone (commit `a90a515`), alternately with it | 1.11 to 1.15 million | 1,122, 1,761, 1,704 | 0, 59,670 and 218,289 |
| **with longer reads while shedding** | 1.07 to 1.19 million | 198, 127, 106 | 0 |

## Retries keep an overload going

With North lost inside the resubmit storm, each of South's gateways is offered 445,000/s, about all that it can carry. Once one shed, its input rose to 1.5 million/s, since every reject came
back after 10 ms, and the backlog outlasted the storm by 1.8 s. A shed order is now rejected unread, and its client is asked back after half the time that the shedding has lasted, up to 250 ms. The backlog
then ended 0.5 s after the storm.

Those longer pauses let a connection look calm, and earn a new burst of 120 ms. So calm now takes 500 ms.

| `surge --one-shard --seconds 10 --capacity 700000`, one run each | accepted a second | p99 of the accepted, ms |
| --- | --- | --- |
| calm after 100 ms | 1.35 million | 246 |
| after 500 ms | 1.61 million | 110 |
| and a credit of 1,536, not 4,096 (we took 2,048) | 1.66 million | 57 |

## Through a handover

A planned handover rejected 0.15% of a run's rows, much of it from West, whose gateways hear of it 35 ms late. Now a gateway parks those orders. Sending them as soon as the successor
is known would let a later order pass an earlier one whose reject is still on its way, so they go only when the stream shows the new epoch. Four handovers at the peak then rejected nothing.
A review found that an order lost with an earlier link could be parked too, and so follow its session's later ones. That one is rejected. The simulator doesn't check a session's order of submission, and missed it.

## What is still wrong

The target for accepted orders in an overload is 15 ms. A full gateway sheds all of a connection's new orders or none, so while it is full few get through. No credit counts the lag of the standby's matcher.

## The limits in force

| limit | value | past it |
| --- | --- | --- |
| A gateway's credit at each primary | 2,048 orders, and as many cancels and reduces. Eight times that from West; half with more than 16 gateways in North and South. Its cores [share it by firm](loss-in-a-storm.md#credit-among-a-gateways-cores). | Actions queue. |
| Time for which orders have queued without a break | 50 ms, or a takeover timeout if the primary returns no credit | Shedding starts, and lasts until 100 ms after the need. |
| A new order's wait during shedding | 10 ms, or none if its session's own queue is over 2 to 4 ms long. Without North or South, [300 and 200 ms](storms.md). | `OVERLOAD` |
| A [paced](pacing.md) session's cancels and reduces | Unless they cancel open orders, a core has 32 to 16,384 under way, by the queue at the disk. They leave with 400 ms left, and take a quarter of the gateway's places. | `OVERLOAD`, or `Unknown` for a resubmission |
| Time for which a socket has had unread input | 120 ms, and 5 ms for the next half second | Its new orders get `OVERLOAD`. |
| A primary's unmatched journal | 4 MB, of which the last eighth is for cancels and reduces | Actions wait at the primary. |
| Actions that wait at a primary | 131,072, of which 98,304 may be new orders, shared by firm. A new order waits 400 ms at most. | `OVERLOAD` |

A marked resubmission that is shed is still looked up, so it gets its first outcome if it has one. Such a one gets `Unknown` if there is no room for another lookup, or the replica has 32 MB unsent for that gateway. While lookups take over 100 ms, the room is 2,048 of them, shared by firm (`gateway/orders/LookupWindow`). It also does if the lookup [doesn't end in time](../docs/history.md#waiting-for-the-disk).
