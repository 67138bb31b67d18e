# Open: a Python cancel misses its order while a replace's IDs are checked

**Found by** a model that reviewed [the check of long chains](python-first-id-names-another-order.md).

**How it showed.** With a scripted gateway, after 40 failed replaces, a cancel named one more replace before that had its answer. It went out with no chain, so the venue couldn't find its order.

**Cause.** A replace that awaits its check is unsent, but is not yet marked as unsure.

**Not tried yet.** Call `Overtaking.on_setback` before the first check.

**Test.** `test_a_cancel_that_names_a_replace_during_its_check_reaches_the_order` is expected to fail.
