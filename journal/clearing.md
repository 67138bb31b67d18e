# Clearing and surveillance

## The problem

To see both sides of each trade, a clearing house needed every firm's trading key and a drop copy for each. A firm that was added later was missed without a sign.

## Options

Only the last was built, so the others have no numbers.

| option | why not, or why |
| --- | --- |
| Merge the firms' drop copies in the gateway. | It still needs the list of firms to be right at every position, and must pair the halves of each trade again. |
| Serve it from the feed nodes' log. | That log has no accounts, and keeping them off those nodes' clients is its point. |
| Pages, like `/v1/fills`. | Each page opens a session, changes the replicas' filters and asks a second site for a fresh position. |
| A drop copy whose topic is all trades, or everything. | A fill in the history already names both orders, and its session keys name the firms. Cursors, replays and pacing come with the drop copy. The engines and both protocols stay as they are. |

## Decisions

- **A cursor for each batch.** It counts events within a position, so a sweep of any size can be stored in parts. It names its venue and stream: an order stream's count would skip trades.
- **Lines over HTTP.** `curl` and any language's standard library read them, and the reader has nothing to say.
- **A cut is a refusal.** A program could overlook a line. A firm's cursor is refused only if it has seen past the cut, but clearing is told even if it was behind, since firms may hold fills that it will never get.
- **FIX has no new tag.** A stock engine rejects a report with a tag that its dictionary lacks, so each firm on the released dictionary would have lost every fill. The ExecID already holds the three numbers.
- **The feed's fill index** takes the word that an add uses for its priority. A long step comes in parts, so the writer of one part can't count.
- **The loader commits every 50 ms.** Live batches are as small as a gateway's turn, and a commit for each would cost a sync each.

## Checks

A light cluster took 200,000 actions of `stops-and-icebergs`, and North was killed meanwhile. The loader's 8,912 rows equalled `halyard journal trades`. A reader of the order stream, which also stalled
for 4 s, had 200,104 steps over three connections, with no gap or repeat in any instrument.

Then West was isolated, the others traded on and were destroyed, and `halyard recover` went on from West. The loader voided 268 rows. After more trading its 9,182 rows again equalled the journal's.

## Times

At e0ffeeb6, on 32 vCPUs of a busy host, with 4 s of 400,000 actions a second in each phase. The first run reached its limit of 100 s in its last phase; the others took 80 s.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| replay of 91,000 trades: first, again, beside four order replays (s) | 0.71, 0.49, 1.87 | 0.84, 0.47, 1.63 | 0.63, 0.34, 2.67 |
| replay of 1.69 million order events: one connection, four (s) | 5.24, 3.65 | 4.90, 3.24 | 5.19, 2.29 |
| live trades beside the order streams: p50, p99 (ms) | 176, 265 | 36, 157 | 3.1, 45 |
| live orders on four connections: p50, p99 (ms) | 2.5, 299 | 3.4, 608 | 3.4, 161 |
| North's p99: alone, beside those, beside four slow readers (ms) | 13.8, 10.9 | 10.2, 7.9, 11.8 | 7.7, 8.2, 6.7 |
| the generator's p99 lag in those (ms) | 1.6, 1.2 | 0.9, 0.9, 1.1 | 0.6, 1.1, 0.6 |

Ages are counted by batch, which flatters them: a stream that is behind has fewer and larger batches.

The worst gap was the trades beside the order streams: a replay 3 to 8 times slower, and a live p50 of up to 176 ms. An order stream can fill a thread, and five connections were dealt to four threads.
Now trades have the first feed thread, and order streams keep off it. On a light cluster, a replay of 18,846 trades then took 0.10 to 0.14 s alone, and 0.10 to 0.16 s beside four order replays.
Those cost the trades' thread 10 ms of CPU, and the other 1,480 ms. The price is one thread fewer for order streams. The table has not been measured again.

A profile of an order replay is nearly all JSON, and a fifth of it is looking up field names. That is the next gap.
