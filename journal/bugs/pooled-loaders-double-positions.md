# Behind a pooler, two loaders stored fills twice

**Found by** a model tester.

**How it showed.** With PgBouncer's transaction pooling, a standby loader stored what the first had, and positions nearly doubled. A restarted loader exited, and the pool's other clients got its `search_path`.

**Cause.** Only a session's lock kept loaders apart, and a pooler lends one session to many.

**Fix.** Each transaction moves the cursor only from where its rows begin, and fills have a key. Nothing outlasts a transaction. [The design](../firm-history.md#one-cursor-and-no-lock) has the options.
The first start takes back any rows that 0.5.0 stored twice, or ahead of its cursor.

**What the fix's tester found.** The loader that lagged had also moved the cursor back, so the first mend left rows that then met the new key. And behind PgBouncer a loader that died amid a statement with parameters kept the cursor's row locked:
the idle limit stops at that statement's first message. Each statement is now one message.

**Cost.** The database's processor time for an event went from 12.0 to 12.2 µs to 13.4 to 13.7 µs, in three alternate runs of 200,000 made-up events on a busy machine.

**Test.** `test_two_loaders_store_each_row_once_behind_a_pooler_and_leave_it_no_settings`, and `test_what_the_loader_of_0_5_0_stored_is_kept_and_mended`.
