# A second emptied replica waited for one that was still fetching

## Found by

The model developer who [tested the choice of a source](fixes-had-no-test.md).

## How it showed

In the simulator, West was emptied while North was fetching its older events, and heard North first. It stayed with North, at the pace of that fetch, though South had all. It cost only time: a copy is proven by the digest of events, and neither replica answers before it has them all.

## Cause

A copy changed its source only when it had stalled, and a peer that is fetching keeps passing a little on.

## Fix

A copy also ends when its source is recovering and the other peer is preferred. The events that it has are kept.

## Cost

The checkpoint is copied again.

## Test

`BackfillTest.andLeavesTheOneThatIsStillFetchingIfItHeardThatFirst`.
