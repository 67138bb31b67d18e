# A short link fault cost a steady viewer most of its trades

**Found by** the model tester of the feeds.

**How it showed.** After West's links were down for 5 s, its viewers got 100 of 300 trades.

**Cause.** A trade's 2 s were counted from the primary's stamp, so a late one was dropped as it came.

**Fix.** Age is counted in the keeper's own rounds since publication. So no clock, delay or pause of the node shortens it.

**Cost.** Trades are held for up to a second longer.

**Test.** `ShardTradesTest.tradesThatComeLateAreHeldForTwoSecondsFromThen`.
