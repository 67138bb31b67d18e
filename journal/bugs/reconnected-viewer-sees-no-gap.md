# A stream of trades lacked 200 after a reconnect, and showed no gap

**Found by** a model tester.

**How it showed.** A viewer had all up to sequence 5. Its next stream said "6 to 6", and had the last 100 of that order's 300 trades.

**Cause.** [An earlier fix](trades-stream-starts-empty.md) let a first message begin inside a sequence number, and it then claimed that number. The test asserted so, and the audit excused it.

**Fix.** The trades stay, and `first_sequence` is the first number that the message has whole. The audit now wants every trade of what a message covers.

**Test.** `ShardTradesTest.butAFirstOneHasTheLatestHundredAndDoesNotClaimTheirNumber`.
