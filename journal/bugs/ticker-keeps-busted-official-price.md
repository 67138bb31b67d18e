# Open: the ticker keeps an official price that a bust has withdrawn

**Found by** the model tester of clients.

**How it showed.** An opening's only trade was busted. `auction show` then had no opening price, but every ticker had.

**Cause.** No notice of the feed withdraws an official price when no price is left.

**Tried.** Nothing yet.

**Test.** `BustedAuctionTest.itsOnlyTradeLeavesNoOpeningPrice` is expected to fail.
