# Damage in a journal's last second passed for a torn write

## Found by

It was a known limit. A model tester of storage showed it.

## How it showed

Beside an empty disk, ten acked orders vanished with no halt, and `verify` said "sound".

## Cause

The state noted the synced offset once a second, and any bad batch past that was taken for a torn write.

## Fix

Four things now vouch for a write, and a journal that ends before any of them is incomplete.

- Each write of the commit log has a note for every journal of the node: how far the log had it before this write.
- A write that passes the log by follows a write of the state.
- The state is written when the journal has been still for 60 ms.
- The witness names the very last write, if only the process ended.

What is left is a journal's last write, damaged when the power failed within about 0.1 s of it. The disk then looks exactly as if the write had been torn. Telling them apart takes a second sync before every ack. Calling every torn write a loss would halt shards after an ordinary power cut.

So this is a choice, and no proof: the second sync would end it, and would double each ack's wait for the disks. That was not measured. The damage alone loses nothing, since the ack's other copy comes back from a peer. That copy's disk must fail too.

The earlier note exposed a weakness: an idle replica knew its disk's pace only from the last write, and so outbid a candidate whose disk was no slower. It now measures its own when it sees a slow candidate.

## Cost

Format 5. 24 bytes for each shard in each write of the log, a second sync for a write that passes the log by, and one more after each pause. No cost in speed was measured.

## Test

`LossTest`.
