# Separate machines

The figures and the machines are in [sizing](../docs/sizing.md). Each experiment here is one run of 15 to 30 s at 400,000/s.

## One flow from many machines

Making the whole flow on every machine and keeping a share would cost each of them 1.5 cores at 10 million a second. So a machine takes
every Nth time of the one pacer, with orders and IDs of its own, and all share the hot instruments. Parts once had the seeds S, S + 1
and so on, so runs with neighbouring seeds repeated each other's IDs. They are now drawn.

We expected to need clock offsets for the check. It turned out that every verdict already compared times of one thread only, so
merging is putting the files' lanes side by side. A test skews the clocks by up to 20 s and gets the same counts.

## What one machine had hidden

| finding | evidence | done |
| --- | --- | --- |
| The heap grew under load. | Primaries took turns of 100 to 290 ms about 14 s into a spike, and some were deposed. A run with a GC log had its one long turn in the first collection. With the heap touched at the start, no spike had one. | A node on its own machine starts with its whole heap, up to 2 GB. |
| Packets are the cost, not bytes. | With 48 sessions and a packet for each row, a client's round trip to its gateway was 3 ms, against 0.7 when idle. With 12 sessions and a beat it was 1.4, and the ack's p50 fell from 9.1 to 7.5 ms. | `beat_micros`, and `load --beat-micros`. |
| A long outage ends in a flood. | After a power cut everywhere, clients released 1.5 million actions into the first gateway that returned. 216,303 waited over 2.5 s. | The client paces such a backlog by its answers. The same cuts then gave 19,486. |
| The window to West bounds a takeover. | 3.2 s with a standby 2 million entries behind; 2.03 s with a send buffer of 32 MB. | Only the advice. |

Retransmission timeouts did no harm at 0.1% loss. Heartbeats every 20 ms show a gap long before the 200 ms timer, and in 20 s of the spike
(with CUBIC in place of the default) the clients' machines counted no timeout.

### Wrong guesses

- Stalls of 200 ms hit one site's clients about every 10 s. That is the rhythm of BBR, the machines' default, so we moved short links to Reno.
  The stalls stayed, and plain UDP saw them too: the tunnel itself runs on BBR. The change was dropped. On a real network BBR may still do this.
- We thought that West should lead when the standby is far behind. But with North gone, nothing is final until the standby has the
  whole journal, whoever leads.

### Still open

- **Late answers.** A gateway's 1.5 s start when it reads an attempt and end when it writes the answer, so time in the sockets comes on top.
  Pauses don't explain the late cancel after the power cut: West's gateways had no turn over 70 ms. One machine shows the same if North's gateways are
  stopped for 30 ms in every 34 under 260,000 actions a second. There we tried a client that holds actions back while over 1,024 have been unread
  for 250 ms, taking any answer as proof that earlier ones were read. Late answers fell from 649,000 to 296,000 (one run each, on a very busy
  machine), so it was not kept. The first late one was then an ack, which suggests that the way back queues too. The next try should bound a
  session's unanswered attempts for each shard by their age.
- **The lagging standby.** In both runs a first campaign gave up for want of a promise, which cost 0.6 to 0.7 s. We think that the promise was
  queued behind journal data on the same link. A standby that is far behind now copies before it asks; that is untested on separate machines.
  Compression would shorten the fetch.
- The link relay models neither packets nor a link's return after a partition.

## What bounds the size

Shards share nothing, but each gateway reads every shard's whole event stream to find its own sessions' reports. With R actions a second and G
gateways in a site, every gateway receives 46 R bytes a second and decodes R events, and the site's engines send 46 R G bytes. This table
is arithmetic from that and from [the gateway's cost](gateway.md#cost) of 70 to 200 ns for another's event.

| R | each gateway receives | of its one thread |
| ---: | ---: | ---: |
| 400,000 | 18 MB/s | 3 to 8% |
| 2 million | 92 MB/s | 14 to 40% |
| 10 million | 460 MB/s | 70 to 200% |

The bytes match what was measured: 31, 56 and 95 MB/s at 0.5, 1 and 2 million a second, a gateway's own clients included. At 2 million its thread
was half busy, and one engine sent 219 MB/s through a tunnel that carried about 300 at most. So no number of gateways reaches 10 million a second. Packets grow as shards times gateways too: each pair has a link, with a packet
for each turn at either end.

The fix, which is not built, is a filter at the replica. A gateway names its sessions and its feeds' instruments. The replica sends it only those
groups, with the positions and offsets that they skip, so that it can still prove a stream free of gaps and an attempt dead. The matcher knows each group's
sessions, so it can deal a group out once, whatever G is. The hard part is that a session which joins must be served from history pages up to the position
where its filter began, since the gateway's recent blocks no longer hold everything. Whole-venue feeds would need gateways of their own, split by shard.

## What 1,000 machines would need

- That filter, and one link for each pair of machines in place of one for each shard.
- Feeds fanned out by a tier of relays or by multicast, not by the engines.
- More than 256 shards, and instruments placed by their load. `(id - 1) mod shards` is fixed for a venue's life.
- Heartbeats and cursors that name only the shards that moved. Each now lists them all, for every session.
- Several streams, or compression, for each shard's link to West.
- A venue file that is handed out, not copied, and a check that is split by instrument across machines.

One instrument stays bound by one thread, which needs about 1 µs for an action on a primary.
