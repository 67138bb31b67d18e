# The manual said that FIX replays a cut shard from its start

**Found by** the model tester of FIX.

**How it showed.** Confirmed reports from before the cut didn't come again.

**Cause.** The sentence was wrong. The News [voids only what the replay can give again](fix-news-voids-twice.md).

**Fix.** The manual says that.

**Cost.** None.

**Test.** None new, since no code changed. `ShardsResumedApartTest` has the behaviour.
