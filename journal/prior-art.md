# What other sequencers taught us

The facts about other systems are second-hand, from a survey of their public documents, bug reports and outage reports that was
made before this code. The figures for Aeron Cluster were measured for that survey, on a 32-vCPU virtual machine.
The lessons are our own. Files are named as in [the architecture](../docs/architecture.md).

## Replication

| seen in | what happened, or how it works | what we do |
| --- | --- | --- |
| Eurex T7 | Acks are preliminary, and a failover deletes the orders that were not persistent. | Nothing leaves before it is final: `engine/ShardMatcher` reads no further. |
| LMAX; Nasdaq's Facebook IPO | LMAX's replicas all process every input. Nasdaq cut over to a book that was 19 minutes old. | All three replicas match all the time, and `engine/Sequencer` admits nothing until its matcher has reached the final offset. |
| Coinbase | Five Raft nodes stood in one zone, and losing three stopped trading for hours. | West votes and can be the second copy (`replication/Finality`). |
| HDFS's quorum journal; BookKeeper | Journal nodes store the epoch that they promised. BookKeeper once read for recovery without fencing. | The promise and the journal's end are one answer, given only when both are on disk (`replication/Ballot`). |
| Kafka | Cutting a log back to a stale commit point could lose committed data. | `journal/Journal` cuts only at the first batch that differs. |
| Kafka; TigerBeetle | A replica that had lost unflushed data could lead and truncate the others. TigerBeetle makes a wiped one rejoin through recovery. | Every start is a recovery (`replication/Recovery`). |
| etcd at Cloudflare | A half-broken switch kept it electing. | A replica agrees to a takeover only if it has lost the primary too. |
| TigerBeetle | Batches are hash-chained and as large as what is waiting. A seeded simulator fakes clock, network and disk. | `journal/Batch`, `journal/GroupCommit`, and all I/O behind `runtime/Loop` and `runtime/Disk` from the first commit. |

## Storage

| seen in | what happened, or how it works | what we do |
| --- | --- | --- |
| Aeron | Its archive doesn't sync by default, and a snapshot blocks the cluster. | An ack waits for two syncs. `engine/CheckpointWriter` works from a view while matching goes on. |
| Aeron | Members failed to start, or kept electing, when a peer had purged what they needed. | `engine/Catchup` falls back on a peer's checkpoint and history. |
| ext4, XFS, Btrfs | A failed fsync marks the pages clean, so a second one succeeds falsely. | A failed write ends the process (`engine/EngineProcess`). |
| TigerBeetle | A damaged entry must never be reported as a missing one. | `journal/StateFile` records how far the journal was synced. |

## Orders and feeds

| seen in | what happened, or how it works | what we do |
| --- | --- | --- |
| Binance, CME, T7; exchange-core | The venues check an ID only against live orders. In exchange-core a repeated ID can trade. | Every ID is kept for ever and looked up before sequencing ([id-index](id-index.md)). |
| Nasdaq OUCH | Numbers that only rise make resending safe and cheap. | An ID that counts up needs no disk read (`history/CounterMarks`). |
| Binance | A timeout is reported as "status unknown". | Ack, reject and unknown are three answers, and `gateway/core/Router` rejects only when it is certain. |
| SoupBinTCP, MoldUDP64, Coinbase's feed | A logon names the next wanted number, and heartbeats carry the latest. | Cursors and numbered heartbeats, for private reports too (`gateway/core/Streams`). |
| CME; Hyperliquid | CME budgets cancels separately. Hyperliquid puts them first, and ranks a modify as the order that it places. | `engine/Admission` has a lane and a reserve for cancels, and a replace is a new order. |
| Eurex T7 | A long queueing delay makes a product take only deletions. | `engine/FairRate` sheds by waiting time, for each instrument and session. |
| Nasdaq's SIP, 2013 | A storm of reconnects went far past the tested rate. | `client/Lane` paces retries. We still had to [learn this ourselves](overload.md). |
| ASX, 2016 | Parts of the system stayed attached to the failed database. | `gateway/core/Replicas` leaves a silent primary even if its sockets stay open. |
| Deutsche Börse, 2020 | One software fault stopped trading twice. | Replicas share their bugs, so matching and every port are [fuzzed](fuzzing.md). |

Most of these traps are also stories in the [simulator](../docs/simulator.md#scenarios).

## Why no consensus library or coordinator

None of these alternatives was built into Halyard. Apart from Aeron Cluster's figures, what follows is reasoning.

### Aeron Cluster

It is the nearest thing to this design that can be had as a library. Version 1.51.0 was run with the same delays between sites, at
400,000 messages a second, with a service that only answered: no matching and no ID lookup. Each cell has three runs unless it says more.

| what | measured |
| --- | --- |
| gap in acks when the leader is killed, default timeouts | 11.7 to 13.0 s |
| the same, with a 700 ms heartbeat timeout | median 1.34 s, and 1.30 to 1.96 s, in 13 of 14 kills; in the other no ack came, for an unknown reason |
| the same, with 500 ms | 1.12 s once; twice no ack within 7 s |
| who won, of those 13 | West 11 times; the median ack then took 141 ms, against 73 ms with South |
| median ack with syncs, North's client and South's | 3.2 to 3.5 ms, and 5.2 to 6.0 ms |

Its steady latency is good. But at the shortest timeout that mostly worked, a failover took two thirds of our 2 seconds, and once nearly all.
And South's clients pay a second round trip, because only the leader answers.

### A Raft library

Raft as it comes differs from what we need in three places, and each is in the core of the protocol.

- **It trusts its disk after a restart.** A node with an old or empty disk votes at once, and can help elect a leader that lacks
  acked entries. We promise that it catches up first.
- **Acks come only from the leader.** A follower waits to be told what is committed, which is the extra trip above. Our backup
  works it out from its own sync and the primary's.
- **Any node that is up to date may win.** If West does, every ack for the near sites takes two long round trips.

### A coordinator

ZooKeeper or etcd would have to span the same three sites, so it adds a second quorum, with its own election and its own trips to
West, to the takeover's path. It also removes little: the replicas must still fence the old primary and compare journals.

### The simulator

It must run the very code that ships, on one thread and from a seed. A library that owns its threads, sockets or clock, or a separate
service, would leave the riskiest part outside it.

The price is a protocol of our own to get right. [replication](replication.md) and [simulator](simulator.md) say how we tried to.
