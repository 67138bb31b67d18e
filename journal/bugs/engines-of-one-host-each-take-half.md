# Two engines on one host each took half of its memory

## Found by

A model that read the code.

## How it showed

Reproduced with `node --print-jvm-flags`: both engines of one host got half of its memory as their budget, besides their heaps.

## Cause

`NodeJvm` took every engine to have a machine of its own, though `init` lets a host be named several times.

## Fix

The engines that the venue file gives the same host share that half equally.

## Cost

Such engines hold fewer orders than before. Engines that name one machine by different hosts are not recognised, and need `-XX:MaxDirectMemorySize`.

## Test

`CommandProcessTest.theEnginesOfOneHostShareHalfOfItsMemory`.
