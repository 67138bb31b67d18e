# Open: a site's loss rejects actions on shards whose primary lived

## Found by

The [`site-loss` benchmark](../../docs/performance.md).

## How it showed

In six kills of a site, 8,492 actions on such shards were rejected at first. It was not run again.

## Cause

Unknown for that run. In [two earlier kills](../takeover.md#rejects-on-shards-whose-primary-lived), all 809 were `UNREACHABLE` for the lost site's own clients, most of them from the library while it had no gateway.
The 8,492 were not traced in that way.

## Fix

None was attempted, for lack of time. We would first count them by site and cause. If they are all the lost site's clients, a standing connection to a second site would shorten their gap. If not, the shards' wait for West is the next suspect.

## Cost

None, since nothing was changed.

## Test

None. With no known cause, a test could not tell these rejects from those that promise 5 requires.
