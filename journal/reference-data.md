# Reference data

## The problem

The journal held counts of ticks and lots, and IDs. Each node took their meaning from its own venue file. With a buy resting at 100.00, a
tick changed from 0.01 to 0.05 and one gateway restarted, the trade was 100.00 in North and 500.00 in South and in the export. Swapped symbols,
colliding IDs, removed instruments and moved accounts are the same fault.

## Options

| option | for | against |
| --- | --- | --- |
| Journal a digest of the file | One entry. | It can't name the line, allows no addition, and exports still need the file. |
| Each primary journals its own file | No new message. | An engine may hold one shard, so it can't see that another has the symbol. A new firm is copied only to gateways. |
| Gateways offer what the journals lack | A gateway sees every shard, and follows the file. One path serves a first start, an upgrade and an addition. | A gateway must hear a shard before it can name its instruments. |

We took the last. It costs one entry for each instrument, 2,400 in the default venue, and one for each firm on each shard. The order path
gains one test of a session's flag in the gateway, and nothing in the engine.

## Decisions

- **Definitions are never changed.** So any replica's are true, however far it lags, and a gateway is sent only the new ones.
- **Leaving out is no contradiction.** Otherwise a node with yesterday's file could not start, and nor could any after `instrument list`.
- **A firm's present accounts are those of the latest change** that a gateway has read, [which it journals](bugs/stale-file-narrows-mass-cancel.md).
- **The first seed needs two files,** a gateway's and the primary's, because it fixes the meaning of all older entries.
- **Only a start fails.** A file that loses a race with `instrument list` would otherwise stop every gateway at once.
- **A gateway never announces its file's symbols.** A client keeps a listing across gateways, so one wrong ID would outlive the refusal.

## What it cost

At a cold start, clients that are already dialling go to the first gateway that has heard the seed, which may be in another site. They
move home after a second. Two simulator stories assumed that each client began at home, and now connect once the venue is open.
