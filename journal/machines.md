# Separate machines

The machines and their figures have [a page of their own](earlier-figures.md#separate-machines). Each experiment here is one run.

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

Still open: on these machines the present build sheds in the spike, where `a7e840c` did not. We suspect the shedding that starts by time, since a
tunnel's stall counts as waiting, but the commits between were not tried one by one.

The link relay still hides the path to West. It gives each connection its own window, with no shared limit, loss or slow start, and a
link returns at once after a partition.

### Wrong guesses

- We put that gap of 1.4 s down to catch-up, since pages were then whole, and filtered them. The gap did not move. That it was the same on all 32
  shards should have told us.
- Stalls of 200 ms came about every 10 s, the rhythm of BBR, so we moved short links to Reno. They stayed, and plain UDP saw them too.
- We thought that West gains nothing by leading when the standby is far behind. But a standby that only backs need not match its backlog first.

## What bounds the size

**Packets, which still grow as shards times gateways.** Each pair has a link, with a packet for each turn at either end. At the largest size it carries
about ten actions. These machines' tunnel handles packets on one thread, and the system calls cost the nodes' own threads too.

| 59 machines | offered | what was full |
| --- | ---: | --- |
| 44 shards; 24 gateways in a site, four on a machine | 5 million/s | The gateway machines' tunnels. The p50 was 250 ms. |
| 32 shards; 20 gateways, two on a machine | 5 million/s | The busiest shard's thread, at 93% with roughly 220,000 actions a second. 1.9% were rejected. |
| the same, on slower hosts | 4 million/s | The engines' tunnels. A ping from North to South took 25 ms. |

A shard of the four-shard venue carries about as much at 60 to 70%. A real network card would move this bound, and we can't say how far.

**One instrument is one thread.** Here a primary began to shed at 160,000 to 300,000 a second, depending on its host, since the flow's bursts need room. So the large runs
have 2% on the hottest instrument, and a million a second on one is out of reach.

**A whole-venue feed** undoes the filter for its gateway. A large venue's subscribers must split the instruments over several gateways.

## What 1,000 machines would need

- One link for each pair of machines in place of one for each shard, and no packet for an excerpt that is empty.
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
