# A Python cancel missed its order while a replace's IDs were checked

**Found by** a model that reviewed [the check of long chains](python-first-id-names-another-order.md).

**How it showed.** With a scripted gateway, after 40 failed replaces, a cancel named one more replace before that had its answer. It went out with no chain, so the venue couldn't find its order.

**Cause.** A replace that awaits its check is unsent, but was not yet marked as unsure.

**Fix.** It is marked before its first check. Java has no such gap: its `refId` is always the new's ID, so it has no chains or checks.

**Cost.** Such a cancel makes the same checks first.

**Test.** `test_a_cancel_that_names_a_replace_during_its_check_reaches_the_order`.
