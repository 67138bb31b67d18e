# Open: on a link whose first trips are slow, an order can pass its deadline

## Found by

Reading, after a check on a starved machine flagged 127 of 969,000 orders as late. That this caused those is not shown.

## How it showed

On three simulated replicas, a link's first ping and its first order both seemed held up for 500 ms. The order had 100 ms to live, and was sequenced.
After one prompt trip, an order that is held up past its deadline is rejected.

## Cause

`TransitClock` takes a link's quickest trip so far as no delay at all. Until one trip is prompt, every deadline is longer by the least delay so far.

## Fix

None was attempted, for lack of time. Trips in one direction can't tell a delay from an offset of the clocks.
We would put the replica's clock in its statuses, and have the gateway give each expiry in that clock, as clients do with heartbeats. A slow status then shortens a deadline, which is safe. The test's link would have to speak that too.

## Cost

None, since nothing was changed.

## Test

`AdmissionTest.anOrderThatOutlivesItsDeadlineIsRejectedOnALinkWhoseFirstTripWasAsSlow`, which is expected to fail.
