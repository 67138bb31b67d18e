# The ticker kept an official price that a bust had withdrawn

**Found by** the model tester of clients.

**How it showed.** An opening's only trade was busted. `auction show` then had no opening price, but every ticker had.

**Cause.** No notice of the feed withdrew an official price when no price was left.

**Fix.** The correction publishes the official price as 0, which is null in JSON, and tickers drop it. Corrections exist only from level 7, so no older node sees it.

**Rejected.** A new kind of notice, since the Java library of 0.3.0 fails on a kind that it doesn't know. Keeping it from clients, which would leave them the busted price.

**Cost.** A program must take an official price of 0 or null as none, as it does an indicative one.

**Test.** `BustedAuctionTest.itsOnlyTradeLeavesNoOpeningPrice`.
