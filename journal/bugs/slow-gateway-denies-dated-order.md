# A gateway with a slow clock called a live dated order invalid

**Found by** the model tester of the core.

**How it showed.** The resend of an acked, open order got "the expiry must be at most 360 days ahead" in place of its first ack. It took a clock an hour slow and an order near the longest life, or a clock 400 days slow and any dated order.

**Cause.** A gateway judged that limit by its own clock, before any lookup of the ID.

**Fix.** Every interface goes by `Shard.marketMicros`. That is the gateway's clock, held between the replicas' middle time and 2 s after it. A reported time alone is short by its trip, and would refuse an order of exactly 360 days.

**Attempts that failed.** At first, with no primary, it went by the earliest replica. The model tester of that fix showed that one slow replica which started first then made every site give this answer. Next it trusted a clock that any replica bore out, which left the slow site's own gateways wrong.

**Cost.** None. A gateway that has heard neither the primary nor two replicas still has only its own clock.

**Test.** `OrderTypesTest.aGatewaysWrongClockDoesNotMoveThatLimit`, and `MarketTimeTest` for the failed attempts.
