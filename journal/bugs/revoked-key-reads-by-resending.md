# A key that was revoked in a cut still read acks and fills, by resending IDs

**Found by** the model tester of the fixes.

**How it showed.** Ten seconds after its revocation, the key logged on at the cut-off site and sent orders with guessed IDs. It got their first acks and fills.

**Cause.** [Stale keys](revoked-key-reads-in-a-cut.md) paused replays, but not lookups at the site's own replica.

**Fix.** They stop those too.

**Cost.** A resubmission then gets a retryable answer in place of its first outcome, as when no replica is in reach.

**Test.** The simulator's `KeysTest.longAfterACutNoKeyReadsReportsThoughAGuardedSessionMayWaitThere`.
