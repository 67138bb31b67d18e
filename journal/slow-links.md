# Slow links

## The problem

With one site lost and a replica 12 MB behind on a link of 1 MB/s, no ack came in 60 s ([far](bugs/narrow-link-never-catches-up.md), [near](bugs/slow-near-link-discards-backlog.md)).
Every timer judged by whole messages and by a fixed time. When one ran out, it threw away what was under way, and the next try met the same timer.

## The decision

A timer may give up on a silence, but not on work that moves.

| rule | where |
| --- | --- |
| Any byte is progress. | `Link.lastByteNs`, which is below TLS. Replication, calls for stored data and gateways read it only when a frame is overdue, so a sound link behaves as before. |
| The sender hears of that progress. | Two flags in each status. A stream starts again only once the peer has echoed a later status, and a lane's parcels go again only when all lanes are idle. |
| A wait for an answer leaves out the network's part. | `Transit` measures the round trip by an echo of the sender's own clock. Only what exceeds the takeover timeout counts, and only while the peer is heard. The silence that starts a takeover is unchanged. |
| Nothing is given up when there is no alternative. | A backup keeps its only source, and a primary its only backup, until the link ends. |
| What acks wait for has the link to itself. | Near links have lanes too. Heartbeats slow down while parcels stand in for them, and [gateways wait](bugs/gateways-crowd-out-a-backlog.md). |

## Each timer

| work | was dropped after | now |
| --- | --- | --- |
| Parcels | 0.96 or 1.92 s without a whole one | 1.92 s without a byte |
| Final batches for a backup | 120 ms without a status | the link's end |
| A stream whose peer reports nothing new | 480 ms | that, and an echo |
| An election, or a fetch in one | 480 ms | that, and four times the delay; a fetch's bytes count |
| A new primary | 360 ms | the same way |
| A dial | 960 ms | one in each 960 ms lives for 3.84 s |
| A checkpoint, events, an index file | 960 ms without a whole part | 960 ms without a byte, or 5 s while the peer's link lasts |
| A gateway's stream of events | 180 ms without a frame | 180 ms without a byte |
| A page of a replay | 1.5 s | that, once the link's backlog has passed |

Backups read local files, and no timer of theirs waits on a link's bulk. These are unchanged: an operator's command, which fails with an error; the console's probe of a replica, which allows 1 s; and a feed node's link to another, which falls back on the replicas.

## Options that were not built

- **A window that starts small and follows the delivered rate.** It bounds the queue, but its slow start would add several round trips to every takeover with a backlog on a wide link.
- **A bound on the socket's unsent bytes.** A crew's eight shards each queue frames of their own, so by arithmetic statuses would still wait over a second at 1 MB/s. Lanes take the backlog out of that queue.
- **Lanes inside a second shared connection.** A lane's hello could pass its link's, and be refused.

## Wrong guesses

Times are the simulator's, for 1 MB at 150 KB/s, where the link needs 6.7 s.

- **That replication was the whole problem.** With it mended, acks took 12 to 26 s. Counting bytes by connection showed gateways and a client reading the missed events over the same link, and heartbeats taking a third of it. It now takes 5.7 to 6.7 s.
- **That a peer's tail is small.** On a new link, a backup sent up to 1 MB as a tail before its peer had asked for anything, and then again as final batches: 11.2 s.
- **That a copy's stall is the peer's.** Statuses piled up behind a checkpoint's parts, and then came for seconds with nothing between them. Calls now ask for one status a ping.
- **That one round trip of slack is enough.** At 500 ms with 1% lost, three elections in a row were given up.

## What is left

- Heartbeats take about 20 KB/s for each shard, and 10 more for each gateway core. So 24 shards need most of 1 MB/s before any order crosses.
- A cut of over a second ends a checkpoint's copy, which then begins again.
- What a gateway had asked for before the third site was lost still crosses, up to a socket's buffer.

## A stale word kept a deaf primary

Seed 653 cut only what reaches North, just after South had last said that it didn't hear West. North went by that status until the link ended, and South, which still heard North, started no takeover. Acks stopped for over 2 s.
A backup's word that it has nobody else now counts for 960 ms after it was last heard, and [longer on a long link](bugs/only-backup-given-up-on-long-link.md). `SeedsTest` showed it.
