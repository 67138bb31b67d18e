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
