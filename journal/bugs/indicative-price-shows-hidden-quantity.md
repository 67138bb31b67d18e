# An auction's indicative notice gave away an iceberg's hidden size

**Found by** the model tester of feeds.

**How it showed.** In a call, an iceberg bid 4,321 and showed 50. Another firm offered one lot, and the feed said `demand: 4321`.

**Cause.** The notice came from the same totals as the uncross, which count reserves.

**Fix.** From level 7, the notice is worked out as if each iceberg had only what it shows. `LevelReserves` has what to leave out of each level. `auction show` still gives the operator the whole book's result.

**Rejected.** Publishing only the volume that would trade: one large offer makes that the iceberg's size. Publishing the true price with the shown volumes: the price moves when an offer passes that size, so a dozen probes find it. A probe is free, since it can be cancelled.

**Cost.** Where icebergs cross, the uncross may trade more than was indicated, and at another price. Notices from before the raise stay in the history.

**Test.** The worked case `no-probe-finds-a-reserve`, and the random flows of `RulebookTest`.
