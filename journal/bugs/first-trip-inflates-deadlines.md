# On a link whose first trips were slow, an order could pass its deadline

## Found by

Reading, after a check on a starved machine flagged 127 of 969,000 orders as late. That this caused those is not shown.

## How it showed

On three simulated replicas, a link's first ping and its first order both seemed held up for 500 ms. The order had 100 ms to live, and was sequenced.
After one prompt trip, an order that is held up past its deadline is rejected.

## Cause

`TransitClock` takes a link's quickest trip so far as no delay at all. Until one trip is prompt, every deadline is longer by the least delay so far.

## Fix

Trips in one direction can't tell a delay from an offset of the clocks, but a round trip can. A replica's status has its clock, and the gateway's pings say how far ahead that is at least.
The first of them goes before any attempt. `TransitClock` takes no trip for free that is over 200 ms longer than this allows.

Giving each expiry in the replica's clock would need no such allowance, but would take West's 35 ms from every deadline, and more whenever a status waits behind events.

## Cost

8 bytes in a status and in a ping. While a link's statuses have all been over 200 ms late, its deadlines are shorter by the excess.

## Test

`AdmissionTest.anOrderThatOutlivesItsDeadlineIsRejectedOnALinkWhoseFirstTripWasAsSlow`, whose link now says what it knows of the clock.
