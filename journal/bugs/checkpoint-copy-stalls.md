# A copy of a checkpoint could stall, or start again for ever

## Found by

Fuzzing (K19) and reading. A model tester of the core showed the hung archive.

## How it showed

- A part with a wrong length held the copy for 30 s.
- A checkpoint that took over 30 s to write was asked for again and again.
- A peer with a hung archive, or one that was still fetching its older events, was asked every time, though the other had all.

## Cause

Parts were not measured. The wait for the sender's writing, and for the replica's own disk, counted as the peer's silence. The source was always the nearest peer.

## Fix

A part must have the length that the file's implies, and the history's end is taken from the checkpoint itself. A sender says each second that its checkpoint has grown. A peer whose copy stalled or was refused is passed over, and a stalled copy ends as soon as there is a better source.

## Cost

An empty `CheckpointPart` is new in the protocol. A stalled source still costs 30 s once.

## Test

`CheckpointCopyTest`, and the simulator's `BackfillTest` for the choice between a backfilling peer and a whole one.
