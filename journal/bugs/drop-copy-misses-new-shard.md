# A drop copy that was away missed a shard's first fills

## Found by

The model tester of deployment.

## How it showed

A shard got its first instrument while the copy was logged out. At the next logon, that shard's fills were missing, with no sign.

## Cause

An empty shard has nowhere to keep a mark, and no mark meant "from now".

## Fix

As for [drop-copy-first-logon](drop-copy-first-logon.md): such a shard is replayed from position 0.

## Cost

One replay of that shard for each session. Not measured.

## Test

`NotesTest.aNameKeepsItsNumberAndACopyItsFillsWhenTheFirstShardGetsItsFirstInstrument`.
