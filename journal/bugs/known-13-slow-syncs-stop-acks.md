# Open: when every disk is slow, a change of primary stops acks for seconds

## Found by

A run with [slow disks](../slow-parts.md).

## How it showed

On real processes, every sync went to 1 s as a shard was returning home, and acks stopped for 7 s. That was not run again.
In the simulator, an order that was sent in such a handover had its ack after 5.0 s. The test allows 2 s without a primary, and two syncs for the ack.

## Cause

An election makes its syncs one after another, and each may wait for one that is under way. A planned handover goes on though its successor has become as slow.

## Fix

None was attempted, for lack of time. We would give up a planned handover while the successor's syncs are slow, and sync the candidate's promise and its voter's side by side.
A takeover must still sync a promise and a start record, so on slow enough disks it will always pass 2 s.

## Cost

None, since nothing was changed.

## Test

`SlowDiskTest.aHandoverAmongSyncsOfASecondAddsTwoSecondsToAnAckAtMost`, which is expected to fail.
