# The Python client never ran an `async def` listener, and saved cursors past its fills

**Found by** a model tester who wrote programs as a newcomer would.

**How it showed.** The listener heard 0 of 5 fills, and no call failed. A restart from the saved cursors brought none of them.

**Cause.** The client called each listener and dropped what it returned.

**Fix.** `listeners.py` checks all six. A coroutine function or a generator raises `TypeError` at once. One that hides behind a plain function stops the client at its first call, before the save, and so does an unfinished task if cursors are saved.
Session 0 refuses listeners for reports, since it has none.

Awaiting listeners was not built. The reader would have to wait for them, so one that awaited an order would wait for itself.

**Test.** `test_listeners.py`.
