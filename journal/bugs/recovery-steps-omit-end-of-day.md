# The steps for a recovery didn't say that it can undo the end of a day

**Found by** a model tester, on real processes.

**How it showed.** After a restore and `recover --open`, a Day order of the day before was open.

**Cause.** The backup was from before `end-of-day`, which is an entry like any other. The manual's steps had the operator repeat only halts, limits and blocks.

**Fix.** The steps now name [every kind of command](../../docs/operations.md#commands-that-a-cut-undoes), and what holds until it is repeated. The venue can't do that itself: it has no calendar, and the entry was the only record.

**Test.** None, since no code has changed.
