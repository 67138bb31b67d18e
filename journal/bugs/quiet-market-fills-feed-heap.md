# A quiet market ran a feed node out of heap

**Found by** the model tester of the feeds.

**How it showed.** With one book viewer and no trading, the heap grew by 35 KB a second at 2,400 instruments, at a gateway too.

**Cause.** The feed's log kept each second's list of quiet instruments, and counted it as one small entry. Statuses and notices were not counted either.

**Fix.** `LogChunk` counts all three at their size, and closes once they weigh as much as its arrays. A dropped chunk also leaves the queue of those with encodings, which kept it alive.

**Cost.** In a long quiet, the lists push the last updates out of memory, so an old cursor is served by an engine.

**Test.** `FeedLogTest`, which plays a quiet week.
