# Sessions that had ended ran the engines out of heap

## Found by

The model tester of the directory.

## How it showed

Each program took a new session number, sent one order to each of four shards, and left. After about 65,000, two engines with 256 MB of heap exited with `OutOfMemoryError`.

## Cause

A session kept a map of objects on each shard for ever, 1.6 KB in all, and no budget counted them.

## Fix

Records hold report numbers and generations, so none may expire. They are now packed into the pages of the books (`SessionRows`, `SessionBytes`), which spill to mapped files past the budget. A checkpoint writes them a few at a time, as it does orders.
The table of the topics that gateways follow now reuses the room of those that nobody wants.

Protections, limits and blocks stay on the heap. Each has a cap, and `MemoryBudget` now keeps 64 MB a shard for them.
It still does not count the 4,096 latest requests of each firm, the fills in a protection's window, busted trades or held attempts.

## Cost

A session with a generation takes 120 bytes of direct memory on each shard. With 512 MB of heap and four shards, a shard rests 449,000 orders, where a machine of 4 GB had room for 529,000. No format changed.

## Test

`MemoryBudgetTest.sessionsThatHaveEndedTakeNextToNoHeap` and `fullRiskControlsFitBesideFullBooksInTheSmallestDefaultHeap`, which measure the real heap.
