# An emptied engine didn't start while its archive hung

**Found by** a model that read the code.

**How it showed.** On real processes, with a preloaded library that held up `stat` and `mkdir` under the archive: an engine on an empty data folder opened no shard until the archive answered, and didn't say why.

**Cause.** The first start made the archive's folder on the main thread, before the link to it.

**Fix.** Another thread makes the folder. The start waits a second for it, so that a wrong path or permission still stops it, and then links anyway. Until the folder is made the archive counts as away,
and `files.unmade` beside the link has each later start try again. In the same run the engine now catches up while the archive hangs.

**Cost.** A second for each shard at such a start. A refusal that takes longer leaves the archive away until the next start, or until an operator makes the folder.
A start that changes the archive's place still waits, since it must see the files there.

**Test.** `ArchiveTest.anEmptyHistoryDoesNotWaitForStorageThatHangs`.
