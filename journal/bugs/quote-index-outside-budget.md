# The index of quotes lay outside the engine's memory budget

**Found by** the model that [added it](mass-trip-stalls-every-shard.md), so no release had it.

**How it showed.** In a test, 300,000 accounts' quotes took 51 MB of heap that the budget did not count. Books full of quotes could so have exhausted it.

**Cause.** `QuotedBooks` was a map on the heap.

**Fix.** Its rows lie in the books' pages, which spill to disk past the budget.

**Cost.** 28 bytes of those for each side of a quote, and for each account that has any.

**Test.** `MemoryBudgetTest.quotesTakeNextToNoHeap`.
