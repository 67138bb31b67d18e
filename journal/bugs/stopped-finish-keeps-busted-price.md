# An `upgrade --finish` that was stopped could leave a busted price for good

**Found by** a model that read the code.

**How it showed.** The journal had a busted trade's price, and then a second entry that took it back. A run that died between the two would have left the first.

**Cause.** A later run passes over a book that has any last price.

**Fix.** The command reads the busts first, and journals only a price that stands.

**Cost.** It reads the early history twice if there are such busts.

**Test.** `ReleasedUpgradeTest.finishingAnUpgradeRestoresTheLastPrices`.
