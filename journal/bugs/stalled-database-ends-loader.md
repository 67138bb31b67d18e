# A database that stalled for 10 s ended the loader

**Found by** a model tester.

**Cause.** The TCP time limit that finds a dead database also fires for a live one whose window is shut, and any lost connection ended the process.

**Fix.** It connects again, and reads the cursor anew, so a commit in doubt does no harm. A tester added the standby that is read-only until its promotion. Only a first connection that fails ends it.

**Test.** `test_it_connects_again_when_the_database_drops_it`, and `test_it_waits_for_a_standby_to_be_promoted`.
