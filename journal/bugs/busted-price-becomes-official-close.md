# A busted trade's price became the official close

**Found by** the model tester of the manual.

**How it showed.** After a trade at 100, one at 1,000 was busted. The close was 1,000, a buy stop at 110 was refused, and the next morning's breaker tripped.

**Cause.** The rulebook let prices stay, since the books keep no trades to go back to.

**Fix.** From level 7, `desk bust` reads back to the latest price that stands. It journals a `CorrectPrice` for the last price, and for a static reference or official price that came of it since, and reads again until nothing is wrong. The ticker's last price skips busted trades.

**Rejected.** Keeping earlier prices in each book, which costs every trade and fails once enough are busted.

**Cost.** The correction follows the bust by a moment, so a command that fails between them must be run again. The first fix left an official price in place if a later trade stood. Now, if the book still keeps the busted price, the command reads the history from before that trade, which takes long for an old one. With no price left at all, the feed [withdraws the official one](ticker-keeps-busted-official-price.md).

**Test.** `ControlCommandsTest.aBustTakesBackThePricesThatItsTradeGave`, and the worked case `a-correction-replaces-only-the-wrong-price`. Also `BustedAuctionTest`.
