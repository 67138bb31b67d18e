# After an upgrade, a first limit gave a flat account a position

**Found by** the model tester of the operator's tools.

**How it showed.** An account bought 100 before `upgrade --finish` and sold 100 after it. Under its firm's first limit it was short 100, so a sell of 1 was refused and a buy past the limit rested.

**Cause.** [The fix that counts every firm](first-limit-ignores-position.md) began its count at the raise, and a first limit took that half of the day for the whole.

**Fix.** A shard that has had an order begins the count once `--finish` has [rebuilt the day](first-limit-ignores-position.md), or the day ends. Until then a firm is counted from its first limit, as in 0.3.0. A new shard counts at once.

**Not built.** Refusing first limits until the day ends would leave firms without limits that 0.3.0 gave them.

**Cost.** None.

**Test.** `RaisedPositionsTest`, with checkpoints between its steps.
