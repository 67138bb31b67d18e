# After a restore, the loader forgot where it had started

**Found by** a model tester.

**How it showed.** A restore lost the era that the loader was in, so the venue sent it back to position 0. It then booked the history from before its `--from`, and a position of 205 became 1,205.

**Cause.** The database kept no start.

**Fix.** At a shard's first cut, a database that began with `--from` notes its era and the position before its first row. It passes over events that are no later in both. No time is compared, since clocks can be set back.

At first it did so at every cut, and a tester showed that this skipped fills which a restore had brought back.

**Left.** 0.5.0 didn't store whether `--from` was given, so the first start of this release goes by its own command line. Positions that have already jumped can't be told from true ones.

**Test.** `test_no_commit_cut_or_setting_changes_what_is_stored`, in its odd seeds, and `test_a_restore_brings_back_the_first_fills_that_an_earlier_cut_took`.
