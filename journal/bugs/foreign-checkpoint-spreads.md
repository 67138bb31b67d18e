# One misplaced checkpoint replaced a shard in all three sites

## Found by

A model tester of storage. A model tester of the core found the same for an `events-` file.

## How it showed

South had another shard's checkpoint. North and West copied it over their own state, and the shard's acked orders were gone. Another shard's file of events was served to clients.

## Cause

Only `journal/state` named its owner. A start believed any intact checkpoint, peers believed where that made the journal begin, and a copy was installed unproven.

## Fix

Each file is tied to its shard, and held against the replica's own data.

| file | at a start |
| --- | --- |
| checkpoint | It has the shard's mark, and the folder's journal or history must lead to it. The second rule also covers older formats, and another history of the same shard. |
| segments | The first batch has the mark, and the others chain to it. The state names the checksum at its synced offset. |
| commit log | It must show the journal's tag, once that has been written. |
| history and index | Each header has the mark. A first start adds it to older files. |

A copied checkpoint must have the mark, and the replica's own digest of events, carried through the copied blocks, must arrive at the checkpoint's. Otherwise the other peer is asked.

We first meant to read the stored history back for that digest. A stale history needn't end on one of the peer's blocks, so the copy now begins at the matched state, and blocks that are already stored are compared.

A history file that is misplaced before the first start of 0.2.0 has no mark to check, nor has one that is swapped while the engine runs. `journal verify` finds both.

## Cost

Format 5. A start reads one header for each history file. The history is copied only after the checkpoint has arrived, and a copy that a restart interrupts fetches its events again. No cost in speed was measured.

## Test

`MisplacedFilesTest`, `LossTest`, `DivergenceTest.aCheckpointIsRefusedIfThePeersEventsDoNotLeadToIt`.
