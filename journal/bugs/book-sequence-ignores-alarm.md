# `journal book --sequence` printed a book that the venue had given up

**Found by** the model tester of the operator's tools.

**How it showed.** After a lossy resume, the lost site's old folder gave a book with a lost order, and status 0.

**Cause.** Only the latest book was checked for an alarm and for lag. But a resume gives the lost sequence numbers to other actions.

**Fix.** Every book is checked.

**Cost.** A past book from a folder that merely lags needs `--as-is` too, as past trades do.

**Test.** `JournalCommandTest`, for an alarm and for lag.
