# Cancel-on-disconnect came seconds late on large books

**Found by** the model tester of the ID index.

**How it showed.** With 3 million resting orders, eight sessions' orders went 2.1 s after their gateway died, not 0.75 s.

**Cause.** Each firm's sweep scanned the whole order table, within the allowance that paces mass cancels.

**Fix.** Disconnects and blocks are not paced, and those of up to 16,384 orders share one scan, whatever their firms. A larger one has its own, so that the small don't wait for its cancels.

A list of each session's orders would spare the scan. It was not tried: it adds two links and their cache misses to every order.

**Cost.** The scan takes the matcher's spare time, about 20 ms for a million resting orders by estimate. A disconnect may wait for one scan before its own. So past about 3 million orders on a shard, 250 ms may still be missed.

**Test.** `ScanShareTest.manyFirmsBlocksTakeOneScanAndDoNotWaitForTheAllowanceThatMassCancelsSpent`. `aSessionsOneOrderIsFoundWithoutPassingAllOthers` shows what is still open.
On a very busy machine the find's orders now went after 0.90 s, of which 0.64 passed before the scan.
