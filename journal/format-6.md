# Folder format 6 and protocol 4

## The problem

Release 0.3.0 needs attempt tags, session records, a directory, and the orders of a real market. Format 5 had no room: an action's first byte was used up, and so were 14 of a result's 15 outcomes.
All three replicas must also make the same bytes from an old journal as the release that wrote it, or the upgrade raises a divergence alarm.

## The switch

| option | verdict |
| --- | --- |
| Go by the folder's format. | Wrong. An upgraded folder still has old entries to match. |
| Flag each new entry, as `tellsOwner` did. | Works for actions, but the venue's own cancels have no action to flag. |
| A longer start record with a number. | A voter works out where a proposal's journal ended from the start record's fixed length. |
| **The start record's tag byte names a feature level.** | Chosen. The length stays, the level is in the matched state, and a later control can raise it for a rolling upgrade. |

The room that decides where a block of events ends was computed from `Action.MAX_ENCODED_LENGTH`. It is now the constant 192, so that a longer action can't move old blocks' ends.

## Room that is kept

| for | where |
| --- | --- |
| order terms | An action's prefix starts with the bits 110. With 111, a bitmap and the terms follow the action. |
| more outcomes; further steps of a group | A result's first byte with the low bits 0xE, which no outcome has, and the event tags 0x46 to 0x4F. |
| raising the level; splitting a shard; the market's controls | Control tags 0x6D; 0x6E; 0x70 to 0x7F. |

The [market](market-engine.md) has since taken its part. Readers refuse the rest until it is built.

## Protocol 4

The plan was one set of frames for all clients, since the manual tells them to step over blocks by their lengths. That guess was wrong in practice: five of the outside test clients
read an `Ack`'s ID at the fixed offset 76. So a block is written whole and then cut to the length of the client's version, which also spares those clients 10 bytes an ack.

Version 2 was to go. It stays for now, because the manual of 0.2.0 describes it, outside test clients still log on with it, and it costs five conditions.

Reports and listings name their shard, so that a later release can move instruments. The Java library still computes it, and must follow the messages before a shard can be split.
