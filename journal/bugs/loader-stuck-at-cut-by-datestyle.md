# A database's DateStyle stopped the loader at a cut

**Found by** a model tester.

**How it showed.** With `SQL, DMY`, every start ended in `can't parse timestamptz`, and the lost fills stayed booked.

**Cause.** Undoing a cut read orders' events back whole, and the driver parses only ISO times.

**Fix.** It reads no time. Each transaction also sets its own isolation, search path and time limits.

An order's row is now changed in place, where it was deleted and made again. That had dropped an order for good if the firm had deleted its first events, as the same tester saw by reading.

**Test.** `test_no_commit_cut_or_setting_changes_what_is_stored`, and `test_a_cut_keeps_an_order_whose_events_the_firm_has_deleted`.
