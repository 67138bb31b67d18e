# A refused firm's mass cancel still took its rival's orders at an idle port

**Found by** the model tester of the fixes for firms. It is what [the first fix](refused-firm-acts-as-another.md) left.

**How it showed.** The mass cancel came to an HTTP or WebSocket port that was not in use, while the engines stalled for a second.

**Cause.** A new core had heard of no seed, and so believed the file.

**Fix.** The file is believed only once a shard has shown that there is no seed.

**Cost.** A mass cancel at a port that has heard no replica gets a retryable reject at once, as a cancel does.

**Test.** `RivalFirmsTest.notEvenThroughACoreThatHasYetToHearAShard`.

**Since 0.3.0** [the directory](../directory.md) has taken the place of this fix, and `DirectoryTest` and `DirectoryPlanTest` that of its test.
