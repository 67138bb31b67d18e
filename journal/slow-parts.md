# Slow disks and frozen engines

## Elections that never ended

With syncs of 300 ms in North and South, shards had no primary for 17 and 19 s and used up 900 epochs. Three rules each took slow for lost:

- A campaign was given up after 480 ms, though a promise can wait for four syncs: the write under way and its own, each of state and batches.
- A candidate looked like an idle backup until its promise was on disk. Its neighbour outbid it, and it outbid the neighbour.
- A primary called itself stuck after 480 ms, and handed over to a disk as slow as its own.

The simulator had slow disks, but they ended within 2.4 s, and it asked for acks only afterwards. It now asks while they last, and counts campaigns.

| option | verdict |
| --- | --- |
| Longer timeouts | They move the cliff, and slow every takeover. |
| Double the patience after each failure | It ends, but with 1 s syncs only after three or four wasted rounds, each of which adds writes. |
| Say in the status what waits for a disk, and how slow that is | Chosen. Nothing changes on prompt disks, and one campaign is enough with 5 s syncs. |

Waiting without a limit is safe for liveness because a request stays open to the third replica. The one wait that could block a healthy pair is
for a rival's own promise, so a pair with much faster disks may outbid it. That comparison can't hold both ways.

A shard also went back to a slow home disk, for an outage of 0.6 to 0.8 s each time, since lag was judged in bytes and a light load never reaches the limit.
It is now judged in time too.

On a local cluster at 2,000 actions a second, on a busy machine (one run):

| syncs | elections | longest gap in acks | median ack |
| --- | --- | ---: | ---: |
| 300 ms in North | one handover | 0.13 s | 80 ms |
| 1 s in North | one handover | 0.12 s | 77 ms |
| 300 ms in North and South | none | 0.57 s | 0.4 s |
| 300 ms everywhere | none | 0.50 s | |
| 1 s in North and South | none | 2.0 s | most orders are rejected or unknown |

In that run every disk went to 1 s just as a shard was returning home, and acks stopped for 7 s. An election [now syncs its promises side by side](bugs/known-13-slow-syncs-stop-acks.md).

## An engine that woke and couldn't be reached

The kernel goes on taking connections for a frozen process, and each dial that was given up stayed in the queue. The listener let in one a
millisecond. A gateway gave its one dial up after 600 ms, before its turn came, and joined the end of the queue again.

| option | verdict |
| --- | --- |
| Dial less often | It delays every healed link, and only postpones the pile. |
| A short queue | The kernel drops the newest, which are the live ones. |
| No pace | A storm of handshakes would then hold up orders. |
| Ask the kernel whether the caller has hung up, before any TLS | Chosen, with dials that overlap. |

With South frozen for 100 s, its queues full at 4,096, and North killed as it woke, acks stopped for 0.7 s where they had stopped for 3.3 (one run each).

## Who can serve

A replica can be a sound copy and still a useless primary. It says so with one flag, `unfit`, which changes who is asked and who goes first, but bars
nobody from an election. [Barring would leave no primary](bugs/leads-while-index-is-rebuilt.md) when all three are rebuilding.
A primary judges its own disk and matcher as it judges its peers', [by how long they trail what is final](bugs/slow-primary-keeps-shard.md).
