# The upgrade from 0.2.0 forgot every last price

**Found by** the model tester of upgrades.

**How it showed.** After a last trade at 100, a bid of 105 and an offer of 60 uncrossed at 60, and a stop that was already reached was parked.

**Cause.** Books keep a last price only from level 6, and nothing took it from earlier trades.

**Fix.** `upgrade --finish`, the last step of an upgrade, reads the history from before 0.3.0 and journals a `CorrectPrice` for each book that has no price. That applies only while the book still has none, so a trade in between wins. It also mends venues that went through 0.3.0.

**Rejected.** Letting the primary do it at its start. Level 6 has only `SetLastPrice`, which could overwrite a trade on its way, and no operator would know when it had finished.

**Cost.** While a book has had orders but no trade, the command reads all of that early history, archive included. Until it has run, the prices are missing. The static reference follows at the next end of a day.

**Test.** `ReleasedUpgradeTest.finishingAnUpgradeRestoresTheLastPrices`.
