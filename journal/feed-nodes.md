# Feed nodes

## The problem

Subscribers shared the gateways that take orders. At 400,000 actions a second, 5,000 of them were 12 s behind, and took the orders' p99 to 264 ms. Each snapshot was a replica's scan. A subscriber that fell behind, or moved,
went to a catch-up that was ten times slower than the live stream, so it never came back. A web page had to poll.

## The limit

A write to a loopback socket costs about 10 µs, and copying an update into it about 40 ns. So 5,000 subscribers of 540 updates a second cost 0.1 of a core in copies, and 2.5 cores in writes if each gets one every 20 ms.
100,000 viewers at 10 writes a second need 10 cores whatever is done. The design is about making few writes, and doing nothing else for each subscriber.

## The design

[Architecture](../docs/architecture.md#the-public-feed) describes it. These options were weighed on paper, and only the chosen ones were built.

| question | options | why |
| --- | --- | --- |
| What is a feed node? | A new server; **a gateway's process with no order workers.** | Keys, TLS, limits, eras and cursors are then written once. |
| Who decodes? | Each worker; **one keeper, into a log that all read.** | With thousands of subscribers every worker wants every instrument, so each would have decoded, encoded and kept the whole feed. |
| Push or pull? | Lists of subscribers by instrument, and a catch-up for those who fall out; **a subscriber is a place in the log, and a round visits each.** | Live, behind and stalled are one case, and a round fills and sends one buffer at a time. Chains by instrument make a visit cost only the subscriber's own updates. |
| The log | A ring; **chunks that never change, left to the collector.** | No reader can be overwritten, so none is waited for or checked twice. The price is garbage: about 80 MB a second at the peak. |
| Encoding | Every format as it comes; **by the first thread that needs it.** | JSON for an instrument that nobody follows would be the keeper's largest cost. A race may encode one twice. |
| Rounds | As fast as possible; **0.7 ms times the root of the last one's writes, up to 20 ms.** | Unspaced, any crowd takes all of its threads' time. The constants were not tuned. |
| When to keep the books? | Always; **on demand.** | An idle node would take the whole feed from its replicas for nothing. The old path serves the first subscribers, and has to stay for old cursors anyway. |
| Candles | In the engine; read from the history when asked; **a topic of only the trades, and a file.** | A day of them is 140 MB in every checkpoint, and a day's history is 3 billion events. |
| Depth | Changed levels; **whole, every 100 ms.** | A viewer that missed one needs no repair, and all that stand at one sequence number share the bytes. |
| Following another node | As a client with a key; **as a member, with no cursor.** | There is no secret to hand out. When the link fails the node loads its books again, and the replicas serve its subscribers meanwhile. |

## Measurements

**No target for staleness has been shown to be met.** Each row is one run of 5 s, from an outside client at North's and South's feed node, on 32 cores that other work kept at a load of over 100. No run had a gap.

| build | actions/s | audience | staleness p50 / p99, ms | drops | cores of three feed nodes |
| --- | ---: | --- | --- | ---: | ---: |
| no warm-up | 200,000 | none | | | 1.2 |
| | | 5,000 binary | 3,490 / 9,634 | 3,636 | 2.6 |
| | | 10,000 viewers | 109 / 692 | 0 | 4.3 |
| warmed up, turns 1 ms apart | 400,000, over half rejected | none | | | 0.7 |
| | | 5,000 binary, of which only half got on in 15 s | 4,293 / 12,517 | 5,620 | 2.3 |

Cold code and the lack of cores are only guesses at the causes. A node without clients now reads its replicas every 10 ms, which was not timed.

`halyard scenario market-data --rate 4000 --seconds 4 --shards 2` passed on 12 cores. Every stream's books equalled the journal's, and the oldest update came after 2.1 s.

## Bounds on memory

| what | limit | past it |
| --- | --- | --- |
| recent updates in memory | An eighth of a feed node's heap, or a sixteenth of a gateway's, at 90 bytes each | An older cursor is served from an engine. |
| trades of the last 2 s, and those that a backed-up stream has yet to take | As much heap again, shared equally by the shards, at 128 bytes each | The oldest go first, and a stream that has not had them shows a gap. The [feed](../docs/protocol.md) has every trade. |
| backed-up streams' own queues of those trades | Half as much, over all streams, at 8 bytes each | A stream skips those older than 2 s, and shows a gap. |
| resting orders | 1.6 million for each GB of a feed node's heap, or half that at a gateway, shared equally by the shards | The largest book is dropped. Engines serve its snapshots, and its streams get `current` false. |
| an instrument's candles | Its last 1,440 minutes with a trade, given 0.8 MB of heap for each instrument, or 1.6 at a gateway | `since_micros` moves on. |
