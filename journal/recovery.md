# Going on from West alone

## The problem

North and South are 2 ms apart, so one flood can take both. `resume` could already go on from West and an empty replica, one shard at a time. But the shard took orders at once, on books
whose last cancels were lost. And a firm learned only that its cursor was bad, and had to replay from position 0.

## The gate

| option | verdict |
| --- | --- |
| The command gives `cancel-only --all` afterwards. | It races with orders that clients have been retrying all along. |
| The start record makes every instrument cancel-only. | That refusal is an outcome, and uses the order's ID up. Opening would have to tell it from a halt. |
| Keep it in the replicas' state files. | A rebuilt replica would lack it, and open the shard when it led. |
| **A bit in the start record, which the matcher keeps in the rules.** | Chosen. Checkpoints, the digest, gateways and commands get it with no more code. |

The primary's sequencer needs the bit before its first order. It could read it from the batches that it inherits, as it does the IDs. Instead it rejects orders until the matcher has come into the
era, and then goes by what that publishes. That costs a round trip, once in an era. An opening names its era, so a late copy can't open the next recovery.

The override itself is `resume`'s, with [its way of finding out what has taken effect](operator-commands.md). A second run skips the shards that have a primary.
The command refuses while an earlier override is pending, since the stand-in could begin that one's era, which has no gate.

## The cut

Gateways find an era's end by searching the history, which gives neither sequence numbers nor an answer to someone who has no cursor. So the matcher notes a cut at each era's start, a `resume`'s too.

Firms are given the last position that is not in doubt, and not the last that was kept. They void all after it, and the stream gives them again what stands. One rule then covers both cases.

| question | choice |
| --- | --- |
| Should the libraries move the cursor and go on? | No. A program that ignores the cut would keep void fills. They stop, and hand over the new cursors. |
| Where in FIX? | A News after the Logon. An engine with the older dictionary would refuse a Logon with new tags, on the worst day. Without ExactCodes, it is [the Text of a BusinessMessageReject](bugs/plain-fix-session-loses-bust-and-cut.md). |
| Where in the binary protocol? | A message before `Close`, since a group in it would move the text. |

We had assumed that a firm would hear of all cuts at once. In the drill's first run the two shards came back 0.4 s apart, the client had logged on in between, and it was stopped twice.
Holding it until every shard is back would let one dead shard hide the others' cuts, so the manual says to loop.

## Measured

`scenario two-sites-lost` with 2 shards, on 12 cores that other work also used. Each was run once.

| actions before the loss | from the stand-in's start to a cancel's ack |
| ---: | ---: |
| 170,000 | 4.3 s |
| 7.8 million | 7.0 s |

The stand-in counts once it has a checkpoint, so the time should follow the books and not the age. These books were small, and no older venue was tried.
