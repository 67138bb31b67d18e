# Fills that stood were listed as void

**Found by** a model tester.

**How it showed.** After `recover`, 140 of the 7,660 rows in `voided_fills` were also in `fills`.

**Cause.** A cut takes back the positions in doubt too, and the venue then sends those that it kept again.

**Fix.** A cut's fills wait in `doubted_fills`. One that comes again leaves it, and the rest are void once the stream has caught up. Deleting them from `voided_fills` later would have shown a broker a wrong list meanwhile.
The first start removes the standing ones that 0.5.0 had listed.

**Test.** `test_a_fill_is_void_only_once_the_stream_has_caught_up_without_it`, and `test_no_commit_cut_or_setting_changes_what_is_stored`.
