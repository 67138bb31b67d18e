# A stored order kept a limit that a replace had lifted

**Found by** a model tester.

**How it showed.** A stop-limit became a plain stop and bought at 120, while `orders` still had its limit of 101. A database that was loaded afterwards had null.

**Cause.** A change's missing price meant both "no limit" and "unchanged", so the row depended on where commits fell.

**Fix.** A change that has a quantity also sets the price. The first start mends such rows of 0.5.0's.

**Test.** `test_no_commit_cut_or_setting_changes_what_is_stored` compares random commits and cuts with one load from scratch.
