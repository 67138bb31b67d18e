# Many shards

## The problem

A venue's count of shards is fixed for life, so it should be generous. But each shard brought a matcher thread, and every two a sequencer thread with a connection to every gateway thread.
Sixteen shards had 24 threads on an ack's path in each site, and four had six. A thread that sleeps between batches pays 10 to 20 µs to wake, and may then wait for a core.

Figures are from `halyard load --profile spike` on a new local venue, on a 32-vCPU AMD EPYC virtual machine whose speed changed by half within an hour. So compare only within a table.
Times are in ms, for the worse near site. A *slice* is the p99 of 100 ms. Cores are for North and South together.

## Who runs a matcher

| option | verdict |
| --- | --- |
| Match cool shards on the sequencer's thread. | Not built. It saves two wake-ups, but nobody knows beforehand which batch is an auction of a second, and heartbeats would wait for it. |
| A fixed few threads, with the shards dealt out by load. | Not built. One shard's auction would hold up its neighbours until their primaries handed over. |
| One queue of ready shards for all threads. | Not built. Each ready shard would wake another thread, which is the cost that we wanted to lose. |
| One pool for the whole engine. | Not built. A crew's batches become final in the same turn, so a pool for each crew needs one wake-up for them all. |
| **A plan by load, and sleeping threads that take over from a long turn.** | Kept (`SharedThreads`). |

A matcher is now a loop without a thread (`RoamingLoop`). A thread takes its turn under a flag, which also hands the memory over, and its workers report to it and not to a thread. A socket can't move, so a matcher stays put while it copies from a peer.
The crew's sequencer plans every 20 ms, from the time that each matcher's turns took (`Packing`). It also moves the neighbours of any turn that has lasted 2 ms, which covers a thread that has lost its core too.
There is still one thread for each shard, so that a free one always exists. In the simulator a turn counts as 1 ms, so its matchers move often.

These variants took turns each second within one run, with 16 shards in crews of eight. Cells are medians over those seconds.

| threads for a crew's matchers | 400,000/s: p50, slice | matchers' cores, wake-ups a second | cores that an ack's threads waited for | 1 million/s: p50, slice |
| --- | --- | --- | ---: | --- |
| one for each shard, as before | 3.26, 6.1 | 3.45, 125,000 | 2.14 | 7.7, 20 |
| one for all | 3.09, 5.0 | 2.22, 21,000 | 0.14 | 6.2, 16 |
| the busiest alone, and one for the rest | 3.17, 5.3 | 2.59, 40,000 | 0.40 | 6.2, 18 |
| the busiest alone from a quarter of a core, the rest filled to a half | 3.12, 5.2 | 2.67, 45,000 | 0.41 | 7.4, 19 |

**We expected the busiest shard to gain from a thread of its own, and up to 1 million/s it doesn't.** Much of a thread's load is the cost of its turns, and those get fewer as it fills. So the thresholds were raised to a half and three quarters of a core.
The split is for headroom: a thread that is full can't be mended by waiting.

With four shards, on a calm host, sharing saves cores and changes no latency. At 1 million/s it may lengthen the tail a little.

| four shards | 400,000/s: p50, slice | matchers' cores, wake-ups | 1 million/s: p50, slice | matchers' cores, wake-ups |
| --- | --- | --- | --- | --- |
| one thread for each | 2.46, 2.9 | 1.40, 69,000 | 3.13, 4.6 | 2.13, 48,000 |
| one for all | 2.45, 2.9 | 1.14, 35,000 | 3.10, 5.2 | 1.78, 22,000 |
| **as kept** | 2.45, 2.9 | 1.11, 35,000 | 3.14, 5.3 | 1.99, 31,000 |

## A turn's cost

A profile of 16 shards at 200,000/s, with shared threads, showed what else followed the shards. The first three changes were not timed by themselves.

| found | change |
| --- | --- |
| Publishing was 28% of the matchers. A turn visited every link twice, though most have no topic and rest for 50 ms. The visits were about half of that. | Those links rest as a group, which one test wakes (`Followers`). |
| Each of them then stepped over the same blocks: 5%. | The empty excerpt is made once. |
| Each shard sent its statuses, and its batches for West, at times of its own. | They fall on a common grid, and so share turns and packets. |
| Eight sequencers. | A crew has up to eight shards. |

A strand that its trunk refused was at first dialled again at its own port, for peers with the old crews (`dcb92a58`). No such release can talk to this one, so it was taken out.

## What a shard still costs

**Sixteen shards are still dearer than four.** The threads, wake-ups and packets to gateways now follow the crews. But each shard that has work in a turn makes a batch of its own, and each stage pays for every batch.

This is the venue of [`halyard costs`](costs.md), with no system calls, given 40 actions a turn. Two counts of shards took turns on one core, at a load average of about 130. Cells are the cost of an action, as a ratio to four shards'.

| shards | gateways | North's sequencers | South's | North's matchers |
| --- | ---: | ---: | ---: | ---: |
| 2 | 0.81 | 0.71 | 0.68 | 0.74 |
| 8 | 1.42 | 1.67 | 1.64 | 1.50 |
| 16, in two runs | 2.10, 2.18 | 2.63, 2.69 | 2.60, 2.71 | 2.14, 2.22 |
| 16, as a ratio to 16 before these changes | 0.95 | 0.92 | 0.89 | 0.97 |

In a cluster the turns lengthen and absorb much of that. On one host, 20 minutes apart and in single runs, the spike's p50 / p99 was 2.89 / 7.9 with four shards before these changes, and 3.12 / 7.7 with 16 while the variants above took turns.
The 16 took about 0.8 more cores in West, and 0.2 more in its relays.

| an engine | 2 shards | 4 | 8 | 16 | 16, before |
| --- | ---: | ---: | ---: | ---: | ---: |
| threads, most of them asleep | 92 | 126 | 198 | 342 | 337 |
| memory in GB, on a machine of 128 | 3.1 | 4.2 | 6.4 | 6.9 to 7.7 | 7.5 |

A shard also takes an equal part of its engine's memory budget, so with 16 the hot one has at most a quarter of the room for resting orders. And each batch has about 220 bytes of headers on the three sites' disks.

## The default

**It stays at four shards, in two crews.** On a calm host that gave a p50 / p99 of 2.45 / 3.0 at 400,000/s and 3.15 / 6.6 at 1 million/s, with no reject, in single runs of 13 s. Two shards are cheaper still, but [their hot matcher fills first](hot-shard.md).

That choice rests on the table of costs. A series that was to compare 2, 4, 8 and 16 shards and crews of four, up to 2 million/s, was lost: its host withheld 1 to 7 cores, and every venue rejected orders at 1 million/s.
With 16 shards a venue rejected more than with four or eight, but those runs also lost the most cores. 2 million/s has not been measured on a calm host.

## What is left

| idea | what it would cost |
| --- | --- |
| Seal a cool shard's batch only every few turns, or every 200 µs. | Its acks would wait for half of that. It is the only one that makes fewer batches. |
| One message and one note of offsets for a whole crew. | Replication would no longer be each shard's own. |
| Write to West every 4 ms from a crew of eight, since each shard has its own connection there. | West's acks would take 1.5 ms longer. Trunks in groups of four would not, but the lanes would have to stay apart. |
| Share the memory budget by need. | A shard's capacity is now a number that its replicas agree on. |
