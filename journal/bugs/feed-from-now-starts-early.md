# Open: a feed "from now" has actions that were acked before it

**Found by** a test's race, after which the manual was given a caveat.

**How it showed.** A subscriber with no cursor and no snapshot gets updates that another site had acked just before the subscription.

**Cause.** "Now" is as far as the gateway has read.

**Tried.** Starting where `PastPositions` dates the subscription's moment. That errs early by a link's delay, so West still got the update, and the feed began up to 500 ms later.

**Left to try.** Hold `Subscribed` back until each shard has given a fresh position, as [a logon's answer](../session-records.md) is. Without the hold, that position could be late.

**Test.** `FeedNodeTest.aFeedFromNowHasNothingThatWasAckedBefore` is expected to fail.
