# A gateway with a slow clock called a live dated order invalid

**Found by** the model tester of the core.

**How it showed.** The resend of an acked, open order got "the expiry must be at most 360 days ahead" in place of its first ack. It took a clock an hour slow and an order near the longest life, or a clock 400 days slow and any dated order.

**Cause.** A gateway judged that limit by its own clock, before any lookup of the ID.

**Fix.** Every interface goes by `Shard.marketMicros`. That is the gateway's clock if it is at most 2 s ahead of the shard's last reported time, and otherwise the nearer end of that range. The reported time alone is short by its trip, and would refuse an order of exactly 360 days.

**Cost.** None. A gateway that has heard neither the primary nor two replicas still has only its own clock.

**Test.** `OrderTypesTest.aGatewaysWrongClockDoesNotMoveThatLimit`.
