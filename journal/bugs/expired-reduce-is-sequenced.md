# A reduce that was already past its deadline could be sequenced

## Found by

A model developer, when an unrelated change shifted the simulator's timing.

## How it showed

A reduce whose deadline had long passed was acked.

## Cause

The gateway sends an expired reduce with no life left. The primary refused it only if its clock had moved on since the attempt's reckoned arrival.

## Fix

An attempt has expired at its deadline, as in the gateway, and not just after it.

## Cost

None.

## Test

`ReconnectOrderTest.aReduceKeepsItsDeadline`.
