# A restart forgot an absent replica's capacity

## Found by

A model tester of the core.

## How it showed

West had the least memory and was away. After North restarted, it took more resting orders than West could hold, and West could never rejoin.

## Cause

The peers' capacities were only in memory.

## Fix

The state keeps them. A replica with an empty folder hears both peers before it counts.

## Cost

Format 5.

## Test

`RoomTest.itsLimitOutlastsARestartOfTheOthers`.
