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

- **Late answers.** A gateway's 1.5 s start when it reads an attempt, and the client sends fresh actions without limit. We believe that the
  late answers that remain waited in sockets, but did not measure it. A limit by age in the client can't tell that from a cancel which the gateway
  rightly holds for 1.5 s. The gateway should say how many of a session's bytes it has read, and the client hold back, or reject, past 250 ms' worth.
- **The lagging standby.** In both runs a first campaign gave up for want of a promise, which cost 0.6 to 0.7 s. We think that the promise was
  queued behind journal data on the same link. A link of its own for statuses would end that, and compression would shorten the fetch.
- The link relay models neither packets nor a link's return after a partition.
