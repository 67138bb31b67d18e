# Open: a slow but steady clearing reader is closed as too slow

**Found by** the model testers of feeds and of clients.

**How it showed.** A reader at a steady 60 KB/s lost its stream. It can go on from its cursor.

**Cause.** Not traced.

**Tried.** Nothing yet.

**Test.** None yet.
