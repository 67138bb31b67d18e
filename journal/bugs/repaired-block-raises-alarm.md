# One failed read of the archive raised a divergence alarm

**Found by** the model tester of the history.

**How it showed.** A sound replica was restarted while its archive failed some reads, and stopped for good.

**Cause.** After a failed read, `FilePages` walked the file up to that offset. If that worked, it answered that no block starts there. But it also works when the archive is back, or a peer's patch has come.

**Fix.** That answer now needs an intact block that lies across the offset (`BlockFinder.isInsideBlock`). Otherwise the page is read again.

**Cost.** None.

**Test.** `ArchiveTest.aReadThatFailsOnceIsNotTakenForAnOffsetWithoutABlock`.
