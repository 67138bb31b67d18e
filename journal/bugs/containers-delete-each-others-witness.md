# Engines in containers deleted each other's witnesses

## Found by

A model tester of platforms.

## How it showed

Two engines shared `/dev/shm`. The second one's start deleted the first one's witness, and a crash then halted a shard.

## Cause

A start deleted every witness whose folder it couldn't see.

## Fix

A start deletes none. Labelling each with its mount namespace would not do, since Linux gives a dead container's number to the next.

## Cost

The witness of a deleted folder keeps 4 KB of `/dev/shm` until a reboot.

## Test

`MachineMemoryTest.thatOfAFolderWhichAnotherContainerCannotSeeIsLeftAlone`.
