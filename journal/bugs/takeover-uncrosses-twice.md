# A takeover during `auction uncross` traded through the circuit breaker

**Found by** the model tester of the market.

**How it showed.** An uncross at 100 triggered a stop, which began an interruption. The primary died, and the stop then sold at 50.

**Cause.** A command in doubt was sent again whole, and an uncross ends whichever call is under way. A reference price, a short call and a risk limit could be applied twice in the same way.

**Fix.** From level 7, each market control of a command is a `CommandStep`, with a random ID and an index. A shard keeps the last step of its latest 4,096 commands, and skips what it has passed.

**Rejected.** Naming the call in the uncross, which would have fixed only that control.

**Cost.** About 11 bytes of journal for each control, and one more question to the primary.

**Test.** `ReplicatedMarketTest.aCommandThatIsSentAgainAfterATakeoverGoesOnWhereItStopped`.
