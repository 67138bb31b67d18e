# With no gateway, a cancel was held for 1.9 s

## Found by

`chaos`, on a starved machine.

## How it showed

A client thread that lost 600 ms answered its caller too late, on seeds 90101 to 90103.

## Cause

A cancel was retried for its whole patience, though there was nowhere to send it.

## Fix

In both libraries a cancel that is not in doubt waits out a move, and is rejected once there has been no gateway for a second. One in doubt still waits for its ack,
so a starved thread can still be late with that. With 15 faults each, seed 90101 has since passed at a load average of about 25. Seeds 90102 and 90103 broke promise 5 alone,
at load averages near 85, with the load itself up to 0.65 and 2.3 s late.

## Cost

After a second without a gateway, the caller must retry its cancels.

## Test

`SubmissionTest.aCancelWaitsForAGatewayNoLongerThanAMoveTakes`, and its namesake in `test_session.py`.
