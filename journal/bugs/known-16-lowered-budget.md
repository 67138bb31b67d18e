# With a lowered memory budget, an engine could not start on its own folder

## Found by

Reading. It was among what [the budgets don't cover](../room.md#not-covered).

## How it showed

On real processes, 2.8 million orders rested under a budget of 4 GB. Restarted with 370 MB, all three engines ended with `OutOfMemoryError: Cannot reserve 131136 bytes of direct buffer memory`.

## Cause

Only the primary's admission kept the books within the budget. A checkpoint or a journal brings whatever an earlier budget admitted.

## Fix

The books count their pages (`book/Pages`). Those past their part of the budget come from mapped files in the shard's folder, which have no name and end with the process.
The same folders then started, an emptied South copied the books, and all 2.8 million orders were cancelled, with the same history in each site.

| not chosen | why |
| --- | --- |
| Refuse to replay past the capacity. | With all three lowered, nobody could open the books to drain them. And most books that pass the count do fit. |
| Copy a peer's checkpoint. | It helps only while a peer has more memory and the books have shrunk. |
| Allocate past the budget. | On a smaller machine the kernel would end the process instead. |

## Cost

Nothing within the budget. Past it, those files took about 170 bytes an order, the matcher writes 4 MB each time that they grow, and their writeback shares the journal's disk. That slowdown was not measured.
Pages aren't given back before a restart. With no room on the disk either, the engine exits and says so.

## One order that fills more than the capacity

At first the events of one action did not overflow. With room for 74,000 orders and a heap of 140 MB, an order that filled 2.5 million ended all three engines.
Fills that wait for their action (`HeldParts`) now go to such files too, past their part of the heap. So does the history's tail, once anything has overflowed. The same scene then passed, at level 7, where an order stops at a million fills.

## Test

`RoomTest.aReplicaReplaysBooksThatItsLoweredBudgetCannotHoldOnItsDisk` and `aCheckpointOverflowsTooWhetherItsOwnOrAPeers`, and `MemoryBudgetTest.booksBeyondTheBudgetTakeNoMoreOfItAndLeaveNoFile`, which measures real memory.
They replace a test that was expected to fail, and that demanded a refusal. `HeldPartsTest.thoseBeyondTheBudgetLeaveTheHeap` covers the fills.
