# Over HTTP, an open order with no limit had the price 0.00

**Found by** the model tester of the market's rules.

**How it showed.** A parked market stop had `"price": "0.00"` in its status and among the open orders. A replace that sent this back was invalid.

**Cause.** The engine's 0 for no limit was formatted as a decimal. Auction orders and the WebSocket share that code.

**Fix.** The price is null, and `None` in Python. `"market"` would have made the released Python client throw.

**Cost.** A program that lists such orders must accept null.

**Test.** The web module's `MarketTest.aStopIsParkedAndItsTriggerIsNoCancelEvenToAClientThatKnowsNone`.
