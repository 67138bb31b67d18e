# One trade under a fast clock swallowed all later candles

**Found by** the model tester of the feeds.

**How it showed.** After a trade that was stamped a day ahead, trades with right stamps went into tomorrow's candle and day.

**Cause.** `Candle.join` put any earlier stamp into the last candle, however far back it was.

**Fix.** [One machine's clock no longer reaches the stamps](fast-clock-expires-orders.md). In case two sites are wrong together, a stamp over 5 s before the last candle begins a new one, and its day takes up that day's earlier minutes.

**Cost.** After such an error, [a minute could have two candles](minute-has-two-candles.md).

**Test.** `ShardTradesTest.aTradeUnderAFastClockSwallowsNoLaterCandle`.
