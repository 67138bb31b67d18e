# A stop that was replaced by a limit order stayed a stop

**Found by** the model tester of public standards.

**How it showed.** A parked sell stop was replaced over FIX with OrdType 2, at a price that crossed. It got ExecType 5, stayed parked and sold nothing.

**Cause.** OrdType 2 was taken for "keep the stop price", and never compared with the order.

**Fix.** Such a replace is invalid. A stop can be triggered without the gateway's knowledge, so the venue is asked whether it is still parked.

**Cost.** One query for each such replace. The simulator's `ChainAudit` now lets a stop's FIX replace be invalid.

**Test.** `ReplaceTermsTest.theAnswerIsTheSameFromAnySession` and `aStopThatWasTriggeredUnseenIsReplacedAsALimitOrder`.
