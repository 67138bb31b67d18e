# An engine's heap had no room set aside for trips and fences

**Found by** a developer, reading the code. A unit test showed it, and no engine was seen to fail.

**How it showed.** A shard's full risk controls took 91 MB of heap, where the budget kept 64. Beside full books, an engine could have run out of memory.

**Cause.** `TripLog` and `QuoteFences` came after that figure. Its test also measured with compressed pointers, which the engines' collector doesn't use.

**Fix.** The budget keeps 96 MB a shard. The test fills both tables, and its module runs without compressed pointers.
The least default heap rises from 512 to 640 MB, or a small machine's four shards would have room for only 150,000 orders each.

**Cost.** Where the heap is the bound and stays the same, each of four shards rests up to 300,000 fewer orders.

**Test.** `MemoryBudgetTest.fullRiskControlsFitBesideFullBooksInTheSmallestDefaultHeap`.
