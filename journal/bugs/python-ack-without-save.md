# A Python call returned its ack although its save had failed

**Found by** the model tester of clients.

**How it showed.** `on_save` raised once, and `new()` still returned `rested`. A restore lost that order, and the restarted program was told of no cut.

**Cause.** The session settles a call before the save, and relies on the caller running only afterwards. Nothing took the ack back if the save raised, or if a later listener raised and so prevented it.

**Fix.** An action, mass quote or mass cancel that has its answer asks `SavePoints.require_saved`, which raises `Refused` once saving has ended.

**Cost.** None.

**Test.** `test_an_ack_whose_save_failed_is_not_returned` and `test_an_ack_whose_save_a_later_listener_prevented_is_not_returned`.
