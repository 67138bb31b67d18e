# `journal controls` listed a pull of quotes that never happened

**Found by** a model, as a lead. A model developer reproduced it in a test of the export.

**How it showed.** A shard journaled a copy of a trip that it had obeyed, as a new primary may. It ignored the copy, but the export had a second `quotes_pulled`.

**Cause.** The export leaves out [what a shard declines](controls-list-cancels-that-never-were.md), and the shard ignored the copy without a notice.

**Fix.** The shard declines it, as `REPEATED_TRIP`. Only level 7 numbers trips, so no earlier history changes.

**Cost.** One event for each such copy.

**Test.** `DeskExportsTest.norIsACopyOfATripThatItHadObeyed`.
