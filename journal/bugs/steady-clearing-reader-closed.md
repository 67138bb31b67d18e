# A slow but steady clearing reader was closed as too slow

**Found by** the model testers of feeds and of clients.

**How it showed.** A reader at a steady 60 KB/s lost its stream after a fast start, and one at 20 KB/s always did.

**Cause.** The reader's kernel keeps TCP's window shut until a good part of its buffer is free: 130 KB or more. So the gateway saw no progress for over 5 s, and no limit in seconds suits every reader.

**Fix.** No timer ends a clearing stream, and it adds no heartbeats while it is behind. One that has stalled goes only when another stream needs its place, or the gateway its memory.

**Cost.** A reader that has stopped holds 1 MB until then. Sessions and viewers keep their limits, since what waits for them goes stale.

**Test.** `SlowClearingTest`.
