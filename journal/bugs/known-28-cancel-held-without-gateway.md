# With no gateway, a cancel was held for 1.9 s

## Found by

`chaos`, on a starved machine.

## How it showed

A client thread that lost 600 ms answered its caller too late, on seeds 90101 to 90103.

## Cause

A cancel was retried for its whole patience, though there was nowhere to send it.

## Fix

In both libraries a cancel that is not in doubt waits out a move, and is rejected once there has been no gateway for a second. With 15 faults each, seed 90101 has since passed at a load average of about 25. Seeds 90102 and 90103 broke promise 5 alone,
at load averages near 85, with the load itself up to 0.65 and 2.3 s late.

An action in doubt waits for its ack until its patience ends, which left the thread 0.1 s to spare. So for 30 s after a turn that came 25 ms late, both libraries give up after 1.55 s (`Patience`, `lateness.py`).
That is still past the order's deadline. A thread that loses over 0.45 s at that moment is late all the same, since nothing can call its listener while it doesn't run.

## Cost

After a second without a gateway, the caller must retry its cancels. On a late thread, an ack in the last 0.35 s comes only as a report.

## Test

`SubmissionTest.aCancelWaitsForAGatewayNoLongerThanAMoveTakes`, and its namesake in `test_session.py`. `StarvedThreadTest`, and `test_a_loop_that_has_run_late_gives_up_just_after_the_deadline`.
