# A cancel took the wrong one of two waiting replaces with one ID

**Found by** the model tester of the last fixes.

**How it showed.** A client pipelined a replace B of order A, another B of order Z, and a cancel of B. The first B was sequenced, and Z was cancelled, 12 times of 15. With a reused ID inside its own chain, a cancel was refused while its order rested, 15 times of 15.

**Cause.** The gateway followed its latest note of B, though an earlier request with that ID was still under way.

**Fix.** For 2 s after an ID has had another meaning, only the primary's word resolves it. The search asks again until then.

**Cost.** If the later request is rejected too, what names its ID waits, and may get a retryable reject.

**Test.** `LongChainTest.anIdWithTwoRequestsUnderWayNamesTheOneThatIsSequenced`.
