# After an order with over 100 fills, the trades stream started empty

**Found by** the model tester of the feeds.

**How it showed.** A new viewer got no trades, while `/v1/trades` gave 100.

**Cause.** The tape keeps 100 entries, and a stream left out a sequence number whose first fills were gone.

**Fix.** A first message may begin inside a sequence number. It [doesn't claim that number](reconnected-viewer-sees-no-gap.md).

**Cost.** None.

**Test.** `ShardTradesTest.butAFirstOneHasTheLatestHundredAndDoesNotClaimTheirNumber`.
