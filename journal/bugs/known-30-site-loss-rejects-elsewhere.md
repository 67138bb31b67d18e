# A limit: a site's loss rejects its own clients' actions on shards whose primary lived

## Found by

The [`site-loss` benchmark](../../docs/performance.md).

## How it showed

In six kills of a site at 400,000/s, 8,492 actions on such shards were rejected at first. It was not run again.

## Cause

The lost site's own clients reject them, as `UNREACHABLE`, in the library. In the simulator we lost each site by a kill and by a power cut, with one and two gateways a site and two seeds, at 250 orders a second from each site.
In all 24 runs, no client of another site got a reject. The library has two reasons:

1. It has no gateway until another has accepted its logon. From North to South that is a few ms.
2. The orders that were on their way are in doubt, and no later one of their account and instrument may pass them (`client/Doubted`). Their acks now need West.

| lost | rejects, in ms after a kill | after a power cut, which takes 300 ms to notice |
| --- | --- | --- |
| North or South | 4 to 76 | 304 to 500 |
| West | 4 to 216 | 304 to 584 |

[Two earlier kills](../takeover.md#rejects-on-shards-whose-primary-lived) on real processes had 809 rejects at 100,000/s, all of the lost site's clients. At four times the rate, six kills would have 9,700, which is near the 8,492.
Those were not traced themselves, and the simulator doesn't show what a full machine adds.

## Fix

None. Each reject is true and retryable, and promise 5 asks for it in place of a silent queue. A standing connection to a second site would shorten the first gap, but not close it.
Letting later orders go once the doubtful ones have been resent would close the second, but a resend that is then rejected could not be sent again in order, and would end as unknown. That is worse than a reject.

## Cost

None, since nothing was changed.

## Test

`SurvivingShardTest.theLostSitesOwnClientGetsNoReject` is expected to fail. Its other tests require that no other site's client gets a reject, and tell the two reasons apart.
