# From West, a cancel behind many shed replaces got `no_primary`

**Found by** a model, as a lead with 22 replaces.

**How it showed.** Each shed replace named the one before, and a cancel named the last. It was rejected after 1.5 s, though the primary was well.

**Cause.** The search asked the primary about one ID at a time, at 70 ms each. And a search that ran out of time always blamed the primary.

**Fix.** For a cancel or reduce, `ChainScout` asks about up to 128 of the IDs at once. A search that is still getting answers when its time is up ends with `OVERLOAD`.
Skipping the lookups would be wrong, since a rejected ID may have been used for another order.

**Cost.** None but the lookups, which were made before too.

**Test.** `LongChainTest`.
