# A gateway that knew no key yet called a good request invalid

**Found by** the [simulator's text clients](../text-simulator.md), in 42 of 500 seeds, just after keys had moved to the journal. It was never released.

**How it showed.** At a gateway that had heard no shard, the 17th pipelined HTTP request got a final 400 for having no key, though it had a good one.

**Cause.** The limit on requests without a key also counted those whose key could not be checked.

**Fix.** Such a request gets the same 503 as those before it. The connection still ends there, so the limit holds.

**Cost.** None.

**Test.** `HttpPipeliningTest.aGatewayThatKnowsNoKeyYetCallsNoPipelinedRequestInvalid`.
