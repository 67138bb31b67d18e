# `upgrade --finish` made a busted trade's price the last price

**Found by** the model tester of the operator's tools.

**How it showed.** A book last traded on 0.2.0, and that trade was busted before `--finish`. Its price became the official close.

**Cause.** [Restoring the last prices](upgrade-forgets-last-price.md) read no busts.

**Fix.** Each restored book that has had a bust is corrected as after one.

**Cost.** `--finish` reads the whole history once, on a shard that has such books.

**Test.** `ReleasedUpgradeTest.finishingAnUpgradeRestoresTheLastPrices`.
