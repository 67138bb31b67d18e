# After a sweep of 100 fills was busted, the ticker had no last price

**Found by** the model tester of clients.

**How it showed.** `auction show` had the price of the trade before the sweep. The tickers had none, beside a day with one trade.

**Cause.** A ticker took its last price from the 100 trades that a node keeps.

**Fix.** A node also follows the book's last price: each trade's, and each correction that `desk bust` journals from level 7. The ticker shows that if none of the kept trades stands, and earlier ones may exist.

**Rejected.** Sending clients the correction too, since the Java library of 0.3.0 fails on a kind of notice that it doesn't know.

**Cost.** A kind of notice between nodes, and 16 bytes for each instrument at the end of a feed node's file. Between such a bust and its correction, the ticker has the busted price, as the book does.

**Test.** `BustedAuctionTest.theLastPriceGoesBackPastAllTheTradesThatANodeKeeps`, and `ShardTradesTest` for the file.
