# A standby clearing loader held back VACUUM in its whole database

**Found by** a model tester who ran two loaders on PostgreSQL 15.

**How it showed.** After 20 s of trading, VACUUM could not remove 312 dead rows from the one-row `trade_cursor`, and `CREATE INDEX CONCURRENTLY` on another table never ended.

**Cause.** The standby waited inside `select pg_advisory_lock(...)`, and a running statement keeps its snapshot.

**Fix.** It polls `pg_try_advisory_lock` five times a second.

**Test.** `test_a_loader_that_waits_for_another_holds_no_snapshot` in `test_clearing_loader.py`.
