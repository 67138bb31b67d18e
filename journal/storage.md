# Three stores: journal, history and checkpoint

## The problem

Four things need the disk: making an input safe, resuming a stream from far back, giving a resubmitted ID its first outcome for
ever, and restarting quickly. Only the first is on the ack path. These choices were made by reasoning, before any code. Of the
losing options, only [making events again](events.md) was later built and measured.

## Store events, or make them again?

| option | why not, or why |
| --- | --- |
| Keep only the journal, and replay from a checkpoint to answer a resume | Fewest bytes. But a repeat of an old ID would need a replay of minutes, so outcomes must be stored anyway. |
| Store each outcome in the ID index, and events in a short-lived log | Every ID and outcome is written twice, and merges rewrite them. |
| **Keep every event for good, and let the index point into it** | One log is the stream, the store of outcomes and the audit trail. The index needs only a hash and an offset. |

So the journal is short-lived and recycled, and the history is permanent. The history can be made again from the journal, so it is
synced only before a checkpoint and never holds up an ack.

One journal batch always makes the same event blocks, so the history is the same bytes on every replica. That paid off three times.
A gateway changes replica by naming a byte offset. A damaged block is repaired by copying it from a peer. And a running digest of
block checksums, with the books' hash, is the divergence alarm.

The price is disk: [the history](../docs/history.md) grows for good, and nothing trims it yet. Copying it to an emptied replica also
takes longer each day. The index is not copied; the receiver builds it as the blocks arrive.

## Checkpoints without a pause

| option | why not, or why |
| --- | --- |
| One whole book at a time | A book of 2.5 million orders would still stop the shard for a tenth of a second or more. |
| Copy pages on write | Orders are touched at random, so just after the start nearly every action would copy about three pages. |
| **Emit an order before its first change** | It costs one comparison of a stamp for each change. The file is unordered, and loading sorts it by priority. |

Since the stamp belongs to the order and not to the checkpoint, any number of such views can be open. Feed snapshots and open-order
queries use the same mechanism.

A peer that is too far behind always gets a fresh checkpoint, not the last one. That needs the least journal afterwards, and a
damaged file on the sender can't be sent for ever.

## The journal

Batches, not entries, carry the header and the checksum, so an entry is only its packed fields. The newest 32 MB stay in a ring
that shipping, matching and comparing all read. One write is in flight at a time: on the bare path, two were slower in all four
pairs of runs ([the runtime](runtime.md)).

A wrong guess: we first read old segments through the page cache while writing them past it. Read-ahead could then race with a
write and keep the old bytes. We never saw it happen, and aligned reads now pass the cache by too.

## Whose file is it, and is it the latest?

At first only the state named its owner, and a folder's contents were believed. Now [each file is tied to its shard](bugs/foreign-checkpoint-spreads.md),
[later writes vouch for earlier ones](bugs/known-02-last-second.md), and [a stamp tells a folder from its copies](bugs/known-01-old-copy.md).

## The order of syncs

- **The journal** is written with `O_DSYNC`, and `O_DIRECT` where possible, as soon as the last write returns. A write repeats part of a synced block, so a power cut must leave each 512-byte sector either old or new.
- **The state** is synced before the journal write that follows a change, and before a peer hears a promise. A note of how far the journal has come [holds up no write](disk-writes.md).
- **A segment** gets its space, and is renamed and synced before its first use.
- **A checkpoint** is renamed into place once it and the history under it are synced, and it has been [loaded on trial](bugs/journal-trimmed-on-unloaded-checkpoint.md).
- **The history** is synced in the background, since the journal can make it again.

The offset in a batch's checksum keeps a reused file's old bytes from being read. The chain of checksums does the same for a tail that was cut.

## Each fault

| fault | what happens |
| --- | --- |
| a crash or power cut | The journal ends at the last intact batch. Nothing synced is lost. |
| a write, sync or read fails | The engine stops at once, and never retries. |
| the data disk or the journal's device hangs | After 2 s the replica shows as `stuck`, hands over if it leads, and its gateways turn to another. An idle device is written every 2 s, so its faults show too. |
| a bad segment, at a start | The journal ends there, and the rest comes from a peer. The folder becomes incomplete if the state, the commit log or the witness shows that more was synced. Only a last write that is damaged within about 0.1 s of a power cut passes for a torn one. |
| a bad segment, while running | If its own matcher needs it, the engine stops, and a restart repairs it. A peer that needs it copies a checkpoint. |
| a bad commit log | The journal ends where the segments do. A missing or short one, or another node's, makes the folders incomplete. |
| the journal's device is missing, or is another one | The node refuses to start. |
| no intact slot in `state` | The folder is incomplete, and its owner can't be checked. |
| a new checkpoint fails its trial | The replica logs `its new checkpoint can't be loaded`. It keeps the last one and all the journal since, until a later one passes. |
| a bad checkpoint | The replica replays from byte 0 if it can, or copies a peer's. |
| a file of another venue or shard, or a checkpoint that neither the folder's journal nor its history leads to | A start treats it as lost. |
| a peer's checkpoint that this replica's events don't lead to | It is refused, and the other peer is asked. |
| an empty or old folder | The replica catches up before it votes or answers. |
| two bad folders | The shard [halts](../docs/operations.md#a-halted-shard), unless one is [a snapshot of the device, or both are on former machines](../docs/storage.md#copies). That looks like lag, so what only those two held is lost. |
| a shard's folder is gone in all three sites | The shard halts, if any of its engines still has its commit log, in the data folder or on its device, or has another shard or archived events. |
| a folder of another venue, shard count, shard, site or format | The node refuses to start, and names both. |
