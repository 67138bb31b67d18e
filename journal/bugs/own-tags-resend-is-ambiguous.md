# With a client's own tags, resending an unanswered order made its chain ambiguous

**Found by** a model tester.

**How it showed.** A WebSocket sent an order, a replace that was rejected, the order again with another `attempt_tag`, and a cancel that named the replace, all before the order's ack. The cancel was invalid, and the order stayed open.

**Cause.** The cancel vouched for its root by the tag of the latest attempt, and the journal had the first.

**Fix.** It also gives the tags of the connection's other unanswered attempts, up to seven. The oldest alone was tried first, and failed when that one ran out and a third attempt followed the second.

**Cost.** Four more bytes in such a request for each of them, sent only at feature level 9. Looking for them takes the session's unanswered ones off the gateway's plain path. That has not been timed, and happens only if a client with its own tags names an unacked amendment of an unacked order. With over eight unanswered attempts, the chain may [still be ambiguous](../firms-manual.md#ambiguous-chains). One tag for all attempts avoids that.

**Test.** `ChainStoriesTest.withOwnTagsAndNoAckBeforeTheCancel` and `withOwnTagsAndAnyOfThreeAttemptsSequenced`.
