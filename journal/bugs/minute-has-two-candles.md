# After a clock was set back, one minute had two candles

**Found by** the model tester of clients.

**How it showed.** `GET /v1/candles` had two with the same `start_micros`.

**Cause.** [An earlier fix](fast-clock-freezes-candles.md) begins a new candle when stamps go back, and answers listed candles in the order of their trades.

**Fix.** Answers and streams merge the candles that have one start, and sort them by time. A node still keeps them in the order of their trades, by which a bust finds its own.

**Cost.** A trade under a fast clock stays the last candle until its time has passed. Each rendering sorts up to 1,440 candles, which was not measured.

**Test.** `ShardTradesTest.aMinuteThatComesAgainAfterAClockIsSetBackHasOneCandle`.
