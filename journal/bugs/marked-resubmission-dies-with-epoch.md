# A marked resubmission was rejected with no lookup at a takeover

**Found by** reading, and shown by the model tester of the core.

**How it showed.** Resends of an acked order's ID that had gone to a frozen primary got `EPOCH_ENDED`, not the first ack.

**Cause.** The stream showed that the attempt was not sequenced, and `Router` rejected it. Its other rejects look a resubmission up first.

**Fix.** An attempt that is lost with its primary takes the same way out as the rest.

**Cost.** One lookup for each such attempt.

**Test.** `AnswersTest.aResubmissionThatDiesWithItsEpochIsLookedUp`.
