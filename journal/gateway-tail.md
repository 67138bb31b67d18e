# The gateway's tail: sweeps, crowds, and what the fixes cost

Times are in ms. Clusters are default local ones on 32 vCPUs that ran nothing else, unless a row says otherwise.

## What 0.6.0's fixes cost

[`halyard costs`](costs.md) of de7748d5 against 0.5.0, on quotes, in one run of 100 rounds. Its noise is about 0.05.

| gateway | turn | sequencer | standby | crews | matcher | repeat | indexer | helpers |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 0.99 | 0.95 | 1.05 | 1.10 | 1.03 | 1.02 | 1.03 | 1.07 | 0.97 |

So the binary path lost nothing that this can see. `costs --text` can't alternate two builds, so several processes of each ran side by side on a busy machine.

| an action over | ratio to 0.5.0 | more garbage |
| --- | --- | --- |
| FIX | 1.03 to 1.08 by kind, with three of each; 0.98 to 1.03 in a longer run of two each | 105 bytes for a replace or cancel, 5% |
| WebSocket | 1.0, within a noise of 15% | 0 to 120 bytes |

A profile of the FIX runs gives `RevocableReports` 2.2% of the gateway's time, `UnackedOrders` 1.9% and the check of access 0.7%. `FairShare` and the guards have under 0.1%.
No change there could have shown a gain, so none was made. The budgets are still ratios to 0.4.0, so that stays the default baseline.

## Sweeps

### The problem

Every block from the middle of a long step went to every link, since a later fill needs the count of those before it. A site has about 23 links to a shard, and two of them had sessions.
In a profile of `sweeps`, each of the 20 idle threads spent 16 ms on one order's 100,000 fills. The matcher copied and checksummed them once for each link, amid its matching, and the sequencer sent them all.

### The options

| option | judgement |
| --- | --- |
| Leave the whole group out for a link that wants none of it | It needs no new bytes. But the first blocks leave before the later makers are known. Not built. |
| **Leave a block out, and send its count of fills and their quantity** | A reader's totals stay exact, so a session can log on amid a sweep. The matcher's notes already have each block's makers. |
| Leave single fills out | A core with sessions would decode a sixth as many. But the matcher would walk 100,000 notes for each such link, and it is the slower of the two. Not built. |

The new form is only in excerpts, so nothing stored changes. It is sent from feature level 9. A block with a cut still goes to all, and so do a step's first and last.

A gateway may be copying the step for a resubmission when fills go missing. It then drops the copy, and the primary's repeat answers.
Our first test of that had another session resubmit, and passed without the rule: only the action's own session ever waits for a copy.

### By itself

One venue at 400,000 actions a second switched between the two ways at each sweep. `check` passed on a quarter of the instruments. The first sweep was also the venue's first, and is of the old way.

| three sweeps each | to all links | only to those concerned |
| --- | --- | --- |
| p99 of the sweep's 100 ms, at the worse near site | 188, 161, 107 | 89, 67, 87 |
| the same of the next 100 ms | 109, 69, 12 | 17, 10, 7 |
| longest ack at a near site | 224, 178, 113 | 120, 81, 91 |
| longest at West | 481, 354, 279 | 206, 152, 148 |

The limit is the matcher's own time for the sweep, which was 55 ms. Only the binary protocol was timed.

### Serving others between blocks

We took a core to read no socket for all of a sweep's 37 ms. In the profile, its longest unbroken reading of events was 9 ms, since the blocks come in pieces as they are made.
The taker's core also once spent 12 ms on that session's catch-up. A core with makers spends 16 to 36 ms in all.

A limit on what a turn reads from a replica could save some of those 21 ms. But a core whose feeds make its turns long would then fall behind for good, so it was not built.

## A crowd

The outside client of [the earlier page](crowd-tail.md#on-the-new-gateway) sent 400,000 actions a second from 10,000 sessions, with eight workers and a Zipf exponent of 0.7. No answer was wrong or missing.

### When nothing fails

The aims were a p99 of 25 and then 10. On a calm host the median p99 of a half second is 25 to 28, and whole runs of 4 s had 24 and 45. With an exponent of 1, one had 14.

| a core's time | share |
| --- | ---: |
| `send`, with the receiver's TCP | 41% |
| `recv` | 13% |
| events and reports | 14% |
| reading requests | 8% |
| heartbeats, without their sends | 5% |
| `epoll_wait` and resting | 5% |
| the rest, mostly Netty's cache misses | 14% |

**What stands in the way is waiting for a core, though nine are idle.** By `schedstat`, the client waits 0.26 times as long as it runs, the gateways' cores 0.28, sequencers 0.44 and matchers 0.8. The client's own sending is 9 to 11 late at the p99.

One run changed its variant every second, in a random order. It had four cores in each gateway. Each row is of 26 thirds of a second.

| variant | p50 | p99: quartiles and median |
| --- | ---: | --- |
| none | 7.3 | 27, **29**, 38 |
| a beat of 1 ms, not 0.5 | 6.9 | 21, **24**, 31 |
| the gateways' cores preempt nobody (`SCHED_BATCH`) | 6.7 | 21, **24**, 30 |
| they keep to the first half | 6.9 | 21, **27**, 31 |
| each is pinned | 9.2 | 36, **45**, 55 |
| sequencers, matchers and the relay also keep off the last third | 8.1 | 25, **28**, 37 |
| the client keeps to the last third | 6.2 | 18, **29**, 43 |
| the last two together | 6.2 | 14, **21**, 30 |

The longer beat then gained nothing in two calm pairs of new venues: 24 and 27, against 27 and 25. None of these was kept.

**A wrong guess:** this client's busiest sessions log on first and fill the first core, which is 85 to 94% busy beside 55 to 70%. Spreading all sessions over four cores evened that out, and the p99 was 35.

### When a near site dies

The aim was that all trade again after 500. The limit is about 390: the client waits for 300 of silence, and an ack then needs West.

**The six cores that are left are all full from then on.** They carry twice the sockets, and attempts that wait for credit or for a repeat take dearer paths.
In the half second of logons, those and their listings of 67 KB take only a fifth of the cores. The listeners are at most half busy. The compilers take two cores in each gateway for a second.

The first two rows alternated on a quiet machine, on new venues, and so did the next two. The host withheld 0.3 cores in the first run of the first row, and 0.7 in the first runs of the third and fourth.

| | all logged on | all trading | rejected, thousands | median p99 before the loss |
| --- | --- | --- | --- | --- |
| three cores | 801, 778, 859 | 1,588, 1,356, 1,533 | 46, 60, 47 | 36, 26, 28 |
| four, which get 64 sessions in turn | 726, 714, 630 | 1,086, 1,311, 1,234 | 28, 47, 61 | 38, 52, 37 |
| three cores, later | 789, 752, 781 | 1,680, 1,367, 1,340 | 89, 43, 67 | 73, 27, 25 |
| three and a spare, with a beat of 1 ms | 992, 881, 952 | 1,786, 1,404, 1,653 | 40, 18, 18 | 35, 24, 27 |
| **three and a spare, and no rest while logons wait**; another host | 695, 702 | 1,443, 1,279 | 42, 29 | |

Four cores in ordinary use lengthen the calm tail, since still more threads wait for a core. So **the fourth is a spare.** It takes only binary sessions that come to a busy gateway whose other cores have 256 each (`gateway/pool/Placement`).
With three cores, rejects went on until each run ended, 2 to 4 s after the loss. With the spare they ended after 1.5 to 3.5 s. It costs an idle thread and its links.

The spare at first made logons slower. A turn gives arrivals 200 µs, which is one or two, and the loop then slept out its beat. It now **doesn't rest while any wait**.
By itself that showed no gain for 5,000 logons at a load average of 150, the only time that it was tried alone: 734, 373 and 262, against 649, 366 and 165. It is kept for the spare's sake.

**So the aim is missed, and the spare doesn't shorten that time.** It only ends the rejects sooner.

## What is left

- **Logons are cold.** Each of those two series fell to a third or a quarter from a venue's first storm to its third. On a venue that had had ten crowds, one loss with four cores had all trading after 841. The warm-up has few logons, and the optimizing compiler wants thousands.
- A session can't move between cores, so the spare takes half of the newcomers while the full cores keep all that they had.
- With few sessions the first core is still the first limit. Spreading them [costs the plain peak more than it gains](gateway-cost.md#why-filling-stayed).
