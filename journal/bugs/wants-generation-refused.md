# A gateway refused every Python logon with a session

**Found by** the Python tests on a real cluster, before any release had it.

**How it shows.** `wants_generation takes strings or numbers`.

**Cause.** The JSON reader takes a boolean only for the fields on a list, and the new flag was not on it. The library's own tests use a scripted gateway.

**Fix.** It is on the list.

**Test.** All seven in `test_cluster.py` fail without it.
