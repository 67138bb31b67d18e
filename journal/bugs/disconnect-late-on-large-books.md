# Cancel-on-disconnect came seconds late on large books

**Found by** the model tester of the ID index.

**How it showed.** With 3 million resting orders, eight sessions' orders went 2.1 s after their gateway died, not 0.75 s.

**Cause.** Each firm's sweep scanned the whole order table, within the allowance that paces mass cancels.

**Fix.** Disconnects and blocks are not paced, and those of up to 16,384 orders share one scan, whatever their firms. A larger one has its own, so that the small don't wait for its cancels.

That still took about 20 ms for each million resting orders. So each session's orders are now linked (`book/SessionLists`), and a sweep of sessions follows those lists when that is shorter than the scan.
At first a tour could be left on an order that a replace had withdrawn and then filled, and so miss orders. The property test found that.

**Cost.** 8 bytes an order, and up to two cache misses when it leaves the book.

**Test.** `ScanShareTest.manyFirmsBlocksTakeOneScanAndDoNotWaitForTheAllowanceThatMassCancelsSpent` and `aSessionsOneOrderIsFoundWithoutPassingAllOthers`, and `OrderViewTest.soDoViewsOfAFewSessionsAmongMany`.
