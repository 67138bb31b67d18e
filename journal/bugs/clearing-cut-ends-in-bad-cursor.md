# A waiting clearing reader was told to give up, and not told the cut

**Found by** the model tester of feeds.

**How it showed.** A reader connected between two shards' resumes. It got `bad_cursor` with no `cuts`, stopped, and kept a void trade.

**Cause.** A stream looked for cuts only at its start. A gateway that has yet to hear a shard takes on its era later, and ends no session for that.

**Fix.** The stream compares its cursor's era with the shard's before each event, heartbeat and refusal. If it is behind, it closes as `unavailable`, and the next request gets the cut.

**Cost.** One comparison an event.

**Test.** `AfterResumeTest.oneThatBeganBeforeItsGatewayKnewOfTheCutIsSentBackToHearOfIt`, with a cursor on each side of the cut.
