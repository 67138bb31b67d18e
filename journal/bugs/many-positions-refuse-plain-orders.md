# A large firm with any risk limit had its plain orders refused

## Found by

The model tester of the market rules.

## How it showed

With a default of `"none"` and 3.1 million positions on one shard, plain orders got `REFUSED_TOO_MANY`.

## Cause

`Exposures` had a fixed table of buckets, and a cap of 4 million rows that the manual did not state.

## Fix

The buckets grow one at a time in the pages of the books (`RowIndex`), and spill as those do. From level 7 the cap is 134 million rows, half of what a slab can address, and the manual states it.

## Cost

A position takes 68 bytes. The end of a day clears them all in one entry, so that takes longer the more there are; not measured.

## Test

`PositionsTest.millionsOfPositionsRefuseNoOrder`.
