# A cancel passed the replay, and the firm held its order for live

## Found by

The model tester of FIX.

## How it showed

Canceled came in the middle of 40,000 replayed fills. The copy in its place had the same ExecID and was dropped, so the last state was partly filled.

## Cause

After 0.4 s a request's answer was sent as a repeat, ahead of its order's older reports.

## Fix

An amendment is still carried out at once, but is reported only in its place. If that takes over 1.6 s, it gets `IN_DOUBT` first. A new order has no older reports, and still passes.
An ExecID of its own would count a replace's fills twice, and 0.1.0's dictionary refuses the pending states.

## Cost

During a long replay, cancels and replaces are confirmed late.

## Test

`OrderStateTest.aCancelBehindALongReplayIsReportedLast`.
