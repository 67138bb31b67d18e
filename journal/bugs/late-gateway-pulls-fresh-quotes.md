# A gateway that rejoined cancelled fresh quotes for an old trip

**Found by** the model tester of the market.

**How it showed.** West was cut off during a trip. The firm quoted again, and changed 4,200 limits. When the cut healed, its new quote on the other shard was cancelled.

**Cause.** West's gateway read the old trip as news. Only the firm's last 4,096 requests could show the pull to be a repeat.

**Fix.** From feature level 7, [a shard stores the number of the last trip that it has obeyed](unseen-trip-leaves-quotes.md), and ignores any up to that.

**Cost.** None beyond that of storing them.

**Test.** `TripsTest.aGatewayThatHearsOfItLateSparesNewQuotes`.
