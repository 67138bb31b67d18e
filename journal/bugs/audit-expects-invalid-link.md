# The chain audit expected another connection to know an invalid replace

**Found by** the [simulator's text clients](../text-simulator.md), in seed 5647 at abaae84c.

**How it showed.** A FIX replace got a retryable reject. Another session at that gateway asked for the status of its ID, and was told that no order had it. The order was live.

**Cause.** The replace had OrdType 2 and its order was a parked stop, so it was invalid, and only its own connection kept its ID. A refusal states the order's status, and an outage made that lookup fail, hence the reject.
The audit allowed for this after a request's deliberate flaws, but not after a dropped stop.

**Fix.** `ChainAudit` promises a replace that may drop a stop only to its own connection. The gateway is unchanged, so a client still can't tell from a reject that its request was invalid too. The model reviewer checked the change.

**Cost.** The check is slightly looser than the manual. It also excuses such a replace if it was rejected before its terms were compared, or if its stop had been triggered before any client heard so. The checks against reaching another order are as they were.

**Test.** That seed fails at abaae84c, and passes there with the change. No test pins it.
