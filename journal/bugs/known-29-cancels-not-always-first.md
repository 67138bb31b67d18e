# Open: cancels are not always first

## Found by

Reading.

## How it showed

Both ways showed with scripted replicas.

- At a full gateway, a cancel behind 5,000 orders of its connection was answered after all of them.
- A cancel waited in West for a primary, and needed a lookup of the ID that it named. Another firm's later order reached the new primary before it. Without a lookup the cancel came first.
  It also did in North, beside the primary, when the lookup was tried again each millisecond.

## Cause

A socket is read in order, so nothing passes in it.
Only the primary's miss ends a lookup, which takes a round trip. Meanwhile the cancel is in an `OrderSearch`, and not among the held cancels that new orders wait for.

## Fix

None was attempted, for lack of time. The first can only be bounded, by [closing a connection that stays behind](known-25-pipelined-answers-over-2s.md). A second connection that carries only cancels has no such queue.
For the second, we would count searches for cancels as held cancels, for one round trip after a new primary is heard.

## Cost

None, since nothing was changed.

## Test

`UnboundedPipelineTest.aCancelPassesTheOrdersThatWaitInItsSocket` and `LookedUpCancelTest.aCancelThatNeedsALookupReachesTheNewPrimaryFirst`, which are expected to fail.
