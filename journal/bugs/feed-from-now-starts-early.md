# A feed "from now" had actions that were acked before it

**Found by** a test's race, after which the manual was given a caveat.

**How it showed.** A subscriber with no cursor and no snapshot got updates that another site had acked just before the subscription.

**Cause.** "Now" was as far as the gateway had read.

**Fix.** Such a feed starts [as a session's reports do](../session-records.md#from-now): `Subscribed` waits for each shard's fresh position, and a shard that gives none starts at the moment of that answer. What the connection sends behind its `Subscribe` is always in the feed.

**Tried first.** Dating the subscription's moment with no wait. That errs early by a link's delay, so West still got the update.

**Cost.** `Subscribed` takes a round trip to the nearest other site, or 200 ms while a shard is away. Snapshots and cursors don't wait.

**Test.** `FeedNodeTest.aFeedFromNowHasNothingThatWasAckedBefore`, and the three after it.
