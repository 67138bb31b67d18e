# Separate machines

[Every run](#every-run) of 0.2.0's order path is below, and then [those of 0.3.0](#three-million-a-second-with-one-hot-instrument). 0.1.0's are on [a page of their own](earlier-figures.md#separate-machines). Each experiment here is one run.

## The event filter

Every gateway read every shard's whole stream. With R actions a second and G gateways in a site, each decoded R events on its one thread,
and the site's engines sent 46 R G bytes. No number of gateways could pass a few million a second.

Now a gateway names *topics*: its sessions, the firms of its drop copies and the instruments of its feeds. The replica sends an *excerpt*
of each block, with the same header and a count in place of the groups that it leaves out. So the gateway still sees every position, offset
and epoch, and its proofs of a gap-free stream and of a dead attempt are unchanged. One `Scan` reads blocks and excerpts alike.

Controls, start records and groups that span blocks go to all. The last rule spares the replica any state between blocks.

| who sorts | verdict |
| --- | --- |
| A tier of relays | A hop on every ack, and each relay still reads everything. |
| The matcher, as it writes | No second decoding. But a link that is behind needs the decoding anyway, so there would be two paths. |
| A `Dealer`, once for all links at one offset | Chosen. It took 16% of the Java samples on a hot shard's thread. |

With one or two gateways in a site nothing is filtered, since by our estimate two copies cost less than one decoding. The default venue runs as before.
With six, on 16 machines at 1.2 million a second, with 10% on one instrument and the same seed:

| | p50 ms | p99 ms | rejected | the hot shard's thread | another primary's | a gateway's | its engine sends |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| whole streams | 13.1 | 1,002 | 1.4% | 60% | 29 to 36% | 29 to 45% | 155 MB/s |
| excerpts | 10.5 | 24 | 0 | 46% | 30 to 35% | 21 to 30% | 38 MB/s |

### A session that joins

Its attempt goes to the primary, and its topic to the local replica. If the attempt won that race, it would be sequenced unseen, and
the next takeover would call it dead.

| option | verdict |
| --- | --- |
| Drop what is in flight, and follow again with the new topic | Correct at once. But logons that come faster than a round trip stop the stream, and a lost site brings just that. |
| Reject until the replica confirms | HTTP sends its order with the logon, so it would always be rejected. |
| Settle such attempts from the catch-up | A second way to prove an attempt dead. |
| Keep the session's frames off the link until the replica confirms (`Gate`) | Chosen. To `Router` the link is merely slow, and nobody else waits. |

Reports from before that point come from pages of history, which are excerpts too. A feed's idle sequence numbers are asked for anew.

A third of the simulator's seeds have three gateways in each site. Mutants remove the rules one at a time. Random seeds miss two of
them, the gate and the long groups, and `FilterTest` catches both.

## What one machine had hidden

| finding | evidence | done |
| --- | --- | --- |
| The heap grew under load. | Primaries took turns of 100 to 290 ms in the first collection, and some were deposed. | A node on its own machine starts with its whole heap, up to 2 GB. |
| Packets are the cost, not bytes. | With fewer sessions and a beat, the ack's p50 fell from 9.1 to 7.5 ms. | `beat_micros`, and `load --beat-micros`. |
| Attempts waited in sockets, where nothing rejects them. | 4,553 late answers in a flood, and 19,486 after power cuts. | The client [bounds what a gateway has not confirmed](overload.md). None since. |
| A full gateway fell behind the events, and still took orders. | 237,525 rows of a flood ended as `unknown`. | It sheds when its acks are late. About 40,000 attempts still end in doubt. |
| The path to West is shared, and drops packets when overrun. | One stream carried 38 MB/s, and 9 or 36 about 115. With nine for each shard, statuses stalled and a lagging standby took 4.1 s. | [Parcels](takeover.md) with their own order, compressed: 2.2 s. Resending a stalled lane's: 1.7 to 1.8 s. |
| A client tried each gateway of a lost site, 50 ms apart. | With 20 in a site, every shard's ack gap was 1.4 s, and one 2.15 s, though all took over within 0.3 s. | After two silent dials, a site's other gateways go last: 0.5 s. |

On these machines 0.1.0 shed in the spike, where `a7e840c` did not. We suspected the shedding that starts by time, since a
tunnel's stall counts as waiting, but the commits between were not tried one by one.

The link relay still hides the path to West. It gives each connection its own window, with no shared limit, loss or slow start, and a
link returns at once after a partition.

### Wrong guesses

- We put that gap of 1.4 s down to catch-up, since pages were then whole, and filtered them. The gap did not move. That it was the same on all 32
  shards should have told us.
- Stalls of 200 ms came about every 10 s, the rhythm of BBR, so we moved short links to Reno. They stayed, and plain UDP saw them too.
- We thought that West gains nothing by leading when the standby is far behind. But a standby that only backs need not match its backlog first.

## Every run

Machines of 8 cores, with TLS. No delay was added between North and South, since the network's own round trip was over 2 ms. The *floor* is a script that passes 64 bytes
from North's client through a gateway's machine and an engine's to South's engine, which syncs 4 KB and answers. It runs during the load, one message at a time, so its p99 understates a stall
and includes the queues that the venue causes. On the idle twelve it had a p50 of 9.3 ms and a p99 of 16. `check` passed in every run. *Cold* is a venue's first load.

### The spike

`load --profile spike --sample 10`, for 90 s with a whole-venue feed. Latencies are North's, then South's. Equal letters mean the same hosts.

| build | machines | `beat_micros` | load's threads, beat | p50 ms | p99 ms | floor: p50, p99 | rejected | notes |
| --- | --- | ---: | --- | --- | --- | --- | ---: | --- |
| `2034127` | 12 a | 0 | 1, 0 | 11, 14 | 55, 77 | 9.3, 21 | 0.06% | The load's thread was full. A turn of 113 ms cost a takeover. |
| | 12 a | 500 | 3, 0 | 19, 20 | 169, 56 | 13, 32 | 0.37% | The load machines' tunnels were 84 to 89% busy, here and in the next. |
| | 12 a | 0 | 3, 0 | 17, 20 | 41, 89 | 14, 26 | 0.11% | |
| | 12 a | 0 | 2, 500 | 15, 16 | 30, 36 | 11, 21 | 0 | The only one that was not cold. |
| | 6 a | 0 | 2, 500 | 9.6, 9.5 | 63, 27 | 7.2, 15 | 0 | |
| | 6 a | 500 | 2, 500 | 9.6, 9.5 | 21, 18 | 5.7, 11 | 0 | |
| `6cef19a` | 12 b | 0 | 2, 500 | 12, 11 | 77, 45 | 8.7, 36 | 0.009% | |
| | 12 b | 500 | 2, 500 | 12, 12 | 26, 23 | 8.5, 17 | 0.001% | |
| | 12 c | 500 | 2, 500 | 16, 13 | 1,226, 30 | 10, 19 | 3.0% | North's gateway with the feed was 90% busy, here and in the next. |
| | 12 c | 0 | 2, 500 | 13, 10 | 329, 31 | 10, 26 | 0.92% | |
| | 6 d | 0 | 2, 500 | 10, 8.6 | 37, 26 | 7.2, 15 | 0 | |
| | 6 d | 500 | 2, 500 | 13, 13 | 78, 28 | 7.7, 16 | 0.017% | |
| | 6 e | 500 | 2, 500 | 11, 11 | 22, 22 | 5.9, 13 | 0 | |
| | 6 e | 0 | 2, 500 | 9.4, 10 | 27, 20 | 6.1, 12 | 0.001% | |

Of six pairs, the beat had the better p99 in three and the worse in three, so the default stays 0. No run came within 1.5 times its floor's p99.

### Larger venues

Build `5145b22`, with one firm and `load --profile spike --rate R --hot-share H --sample 100 --no-whole-feed --threads 4`. The load's beat was 2,000, or 1,000 in the first two lines. Latencies are the worse site's.
The 18 machines were 6 engines with 8 shards, 7 for gateways and 5 for the load. The 59 were 24 engines, 23 with two gateways each, and 12 for the load. They had 32 shards, and 20 gateways in each of North and South.

| machines | million/s | hot | s | `beat_micros` | p50 ms | p99 ms | floor: p50, p99 | rejected | notes |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- | ---: | --- |
| 18 | 1.5 | 10% | 90 | 0 | 16 | 81 | 13, 23 | 0.18% | Cold. |
| 59 | 3 | 10% | 20 | 1,000 | 29 | 114 | 25, 62 | 0.13% | Cold. All rejects came in the first 3 s. |
| 59 | 5 | 10% | 15 | 1,000 | 35 | over 2,000 | 23, 38 | 1.6% | One hot matcher was full. The second hot instrument, on other hosts, was carried. |
| 59 | 6 | 2% | 15 | 1,000 | 36 | 200 | 28, 142 | 0.18% | Hardly any rejects until a takeover at 10 s. |
| 59 | 8 | 2% | 15 | 1,000 | 48 | 1,662 | 50, 166 | 4.1% | |
| 59 | 10 | 10% | 12 | 1,000 | 90 | over 2,000 | 28, 89 | 19% | 8% were abandoned. One of West's load machines started late and sent nothing, so this counts North and South. The load had 5 threads, and lagged by 132 ms at p99. |
| 59 | 5 | 2% | 20 | 0 | 50 | 1,180 | | 1.1% | Cold, and spoilt by a `check` on a load machine. |
| 59 | 5 | 2% | 90 | 2,000 | 42 | 353 | 22, 41 | 0.49% | Cold. 0.45% after the first 5 s. |
| 59 | 5 | 2% | 20 | 2,000 | 107 | over 2,000 | | 9.2% | North was cut off at 7 s. Ack gaps were 480 to 737 ms, and over 500 on 29 shards. |
| 59 | 5 | 2% | 40 | 2,000 | 39 | 569 | 18, 36 | 0.78% | Cold, with four times the credit as an experiment. 0.17% after the first 6 s. |
| 59 | 3 | 2% | 90 | 0 | 40 | 149 | 34, 125 | 0.010% | Cold. |
| 59 | 5 | 2% | 15 | 0 | 52 | 1,415 | 100, 853 | 1.8% | |

### Power cuts

Build `5145b22` on twelve machines, with every action checked. A cut kills the processes and drops the disk's unsynced writes. We first overlooked that it leaves `/dev/shm`, so
those engines restarted by their witnesses, which no real cut allows. The last run deleted them.

| actions/s | witnesses | faults, each with its longest ack gap | actions verified |
| ---: | --- | --- | ---: |
| 400,000 | kept | South's engine, 0.34 s. North, 0.41 s. In all, 0.84% were rejected at first. | 36.0 million |
| 200,000 | kept | North and South, 9.7 s. All three, 15 s. West was 1 s behind in both. | 12.1 million |
| 200,000 | none | North destroyed and replaced at new addresses, with 0.1% loss, 0.40 s. | 14.0 million, 0.3% of them partly |
| 200,000 | deleted | South's engine, 0.21 s. North, 0.42 s. North and South, 11 s. All three, 17 s. | 13.4 million |

In the last run, North and South started again 4 s after their cut, and all three after 6 s. In the one before, the new engine copied 20 million actions in 13 s.

In the two runs with long outages, `check` verified 22 and 210 more actions than the load counted as acked. So the load called some abandoned that had been sequenced.
It took a late `OVERLOAD` as proof that an ID is unknown, and now [reads the reports](load-generator.md#giving-up-a-row-in-doubt). Those runs were not repeated.

## What bounds the size

In the order in which they gave on the 59 machines:

1. **Packets, which still grow as crews times gateways.** These machines' tunnel carries 15,000 to 30,000 a second each way. With no beat it was 88% busy at 3 million a second, and
   at 5 million the floor's own p50 was 100 ms. A beat of 2,000 brought that to 22. So `beat_micros` still has its job, and a real network card would move this bound.
2. **Credit, probably.** At 5 million, 0.45% were rejected steadily, while the threads that we watched were at most 80% busy. A gateway has 1,024 orders for each shard there, and a round trip took tens of ms.
   Four times as much left 0.17%, but made the cold start worse. That is one run each, so the credit stays.
3. **The hot shard's matcher,** which also deals the events to 20 gateways. By its CPU time it was full on a slow host at about 650,000 a second, of which 500,000 were one instrument's.
4. **The gateways' threads.** The slowest machine's were over 90% busy at 8 million, which is 180,000 each. At 10 million, those of three of the four that we watched were. No sequencer passed 83%.

**A cold start** costs takeovers in the first 5 s, in every large venue. Sequencers on the slower hosts then take turns of 100 to 400 ms. We have not found out why.

**A whole-venue feed** undoes the filter for its gateway. A large venue's subscribers must split the instruments over several gateways.

## What 1,000 machines would need

- One link for each pair of machines in place of one for each crew, and no packet for an excerpt that is empty.
- Beyond that, gateways that each serve only some shards, or a tier that merges links.
- Feeds fanned out by relays or by multicast, not by the engines.
- More than 256 shards, and instruments placed by their load. `(id - 1) mod shards` is fixed for a venue's life.
- Heartbeats and cursors that name only the shards that moved. Each now lists them all, for every session.
- An index of history by session. A catch-up still has the replica decode all of the shard's events since its cursor.
- A venue file that is handed out, not copied, and a check that is split by instrument across machines.

## One flow from many machines

Making the whole flow on every machine and keeping a share would cost each of them 1.5 cores at 10 million a second. So a machine takes
every Nth time of the one pacer, with orders and IDs of its own, and all share the hot instruments. Parts once had the seeds S, S + 1
and so on, so runs with neighbouring seeds repeated each other's IDs. They are now drawn.

We expected to need clock offsets for the check. It turned out that every verdict already compared times of one thread only, so
merging is putting the files' lanes side by side. A test skews the clocks by up to 20 s and gets the same counts.

## Three million a second, with one hot instrument

Three sites and their load need more cores than one machine has, and loopback resets a connection where a real network goes silent. So three questions need separate machines:

1. Does the venue hold 3 million actions a second for 90 s, with TLS and 35% on one instrument? If not, what gives first?
2. What stalls a sequencer in [a cold venue's first seconds](bugs/known-15-cold-venue-takeovers.md)?
3. What do 10,000 sessions at the peak see when North is cut off in silence?

The smallest cluster for the first has 24 machines of 8 cores: nine engines with 12 shards, ten for gateways and five for the load. A crowd's packets filled those machines' tunnels, so the third needs more and smaller ones: six engines of 8 cores, and 26 gateways and 19 loads of 4.

### A collapse at half the rate

The first run, at 1.5 million a second with 16 near gateways, rejected 21%, and its hot shard acked nothing for 33 s. One machine never has so many gateways. Three costs grew with the overload that they caused:

| cost | evidence | now |
| --- | --- | --- |
| Each link that lagged had the matcher decode its events again. | 55% of the hot matcher. | [Notes that serve any link](hot-shard.md). |
| When a replica lagged, every worker of every gateway moved to another, which encoded the whole directory for each. | 11% of that matcher, and workers queued on one lock to decode it. | A follower names a hash of the definitions that it has, and gets none if that is current. |
| Each rejected order's cancel missed the cache, one table after another. | 10% of the hot sequencer. | [A shortcut](hot-shard.md#cancels-of-orders-that-never-entered). |

Keeping the encoded directory on the replica would have been less work. But a site's move would still have sent about 15 MB, and each worker would still have compared 2,400 listings.

### Credit

After the first two fixes, 4 to 5% were rejected although no thread was full. From 8 near gateways on, each had half the credit, and an ack took 35 ms here.
Each line is one run of 12 s at 1.5 million a second, on the same hosts. The hot instrument changes at about 8 s, and in the last three lines it then fell to a shard on a slow host.

| build | near gateways | credit of each | `beat_micros` | rejected in the first 6 s | in the last 3 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| the first two fixes | 12 | 1,024 | 1,000 | 3.3% | 5.1% |
| the same | 12 | 4,096 | 1,000 | 0 | 17% |
| with [the ranges' thread](hot-shard.md#the-ranges-on-a-thread-of-their-own), which was dropped | 12 | 2,048 | 2,000 | 0 | 13%, and two takeovers |
| 0.2.0 | 16 | 1,024 | 2,000 | 2.2% | 4.4% |

So up to 16 near gateways now keep the whole 2,048. More credit lengthens a full sequencer's turns, and all of it may wait at one matcher, so we went no further.

### Memory that was never touched

On these virtual machines the first touch of a huge page took 7 ms, or 3.9 s for a gigabyte. Under a crowd, gateways' workers stood still for 150 to 840 ms at a time.
Their heaps began at 2 GB of 4, and ZGC did not collect until 94% was used, though 740 MB was live. A profile showed threads committing pages.

| option | verdict |
| --- | --- |
| Touch the whole heap at the start. | Up to 8 GB, or half a minute more for a restart. |
| A fixed soft limit of 2 GB. | A gateway that keeps more than that would collect without a break. |
| **A soft limit that follows the live data:** twice that, and 1 GB for garbage. | Chosen. Memory is also no longer given back. |

Large mailbox chunks had [stalls of their own](crowd-tail.md), and both were fixed before the next crowd ran. So we can't say what each gained. In that run, on other machines, a gateway's longest turn was 136 ms.

**A wrong guess:** that the same touches stall a cold sequencer. A profile of page faults found under 30 on all twelve sequencers in a run with two takeovers.

### A silent cut under 10,000 sessions

Build `04defc2b` on 51 machines, with TLS, `beat_micros` 2,000 and 2 s of grace. 9,992 sessions of the Java library sent 400,000 actions a second for 30 s, with Zipf rates on each load machine.
At 13.5 s, North's engines and gateways were cut off from all else, their clients included. It is one run.

| | |
| --- | --- |
| before the cut | Nothing was rejected, and no shard changed primary. The p50 was 30 ms, and the p99 of a typical 100 ms was 66, and of the worst 131. |
| acks resumed | after 351 ms |
| South's and West's clients | They had rejects for under a second, 0.2% of the run's. |
| North's clients | They had rejects for 1.5 s, and gave up 34,000 actions. Each shard had four sweeps for sessions past their grace; one shard's named 48. |
| without North | The p50 was 105 to 130 ms, and nothing was rejected. |
| `check`, on one instrument in 200 | Five promises held. [21 callers waited over 2 s](bugs/many-tls-sessions-answer-late.md). |

A first try on the 24 machines said nothing about the cut. Most of its load machines started late or ran out of descriptors, the others' tunnels were 90% busy, and the stalls above made sessions move before the cut came.

### The answer: no

These ran on 27 machines, after all of the fixes above. There were ten engines with 8 shards, so that a near sequencer had one shard. Ten machines had two gateways each, and seven the load.
Each is one run on a new venue, on the same hosts, with TLS, both beats at 2,000 µs and 35% on one instrument. Seeds differed, and so did the hot shards' hosts.

| build | million/s | s | p50 ms | p99 ms | floor: p50, p99 | the load's lag, p99 | rejected | given up | takeovers |
| --- | ---: | ---: | ---: | ---: | --- | ---: | ---: | ---: | ---: |
| 0.3.0 | 1.5 | 90 | 31 | 481 | 15, 38 | 2.5 | 1.3% | 0.3% | 0 |
| 0.3.0 | 3 | 20 | 207 | 3,240 | 11, 28 | up to 645 | 32% | 20% | 2 |
| 0.2.0 | 3 | 20 | 49 | 2,000 | 11, 30 | 59 | 22% | 12% | 0 |

`check` passed on a sample of the first, whose rejects came in a few stretches of 3 to 6 s. **At 3 million, this release does worse than the last.** What gives, in order:

1. **The hot shard.** Its indexer was 68 to 82% busy over a run in which that shard was hot for about half the time, and matching waits for the indexer. 0.2.0's was 30 to 39% busy, and its sequencer 61 to 72%.
2. **Each gateway's first worker,** at 83 to 95% for 170,000 actions a second and their retries. Its few sessions all share it, while the other workers rest.
3. **The tunnels,** at 66 to 78% on the gateways' machines.

Ten million with this skew puts 3.5 million on one book, which leaves each of its stages 285 ns an action. Each takes about three times that on our own machine. It would need:

- a shard for the hot instrument alone, and so instruments placed by their load;
- the ID checks and the indexer split by account over several threads, and the sockets on others, so that the sequencer only stamps;
- excerpts cut by a tier of relays, and one link for each pair of machines;
- network cards in place of tunnels.

Even then the book itself is near that limit.
