# Python called a recovering venue overloaded

**Found by** the model tester of the clients and connectors.

**How it showed.** Between `recover` and `--open`, `Rejected.cause` was `overload`.

**Cause.** For the sake of older programs, a newer code had moved to a second field. The library read that field in acks and statuses, but not in rejects.

**Fix.** It reads it there too.

**Cost.** None.

**Test.** `test_a_reject_has_its_exact_cause` in `test_submission.py`.
