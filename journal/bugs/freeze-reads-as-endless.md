# On a quiet shard, a freeze seemed never to end

**Found by** the model tester of promises.

**How it showed.** A risk query said that quotes were frozen long after the freeze had ended.

**Cause.** It used the books' clock, which moves only with entries.

**Fix.** The query reads the agreed time, and leaves the books' clock alone.

**Cost.** None.

**Test.** `CorrectedClockTest`.
