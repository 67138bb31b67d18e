# Open: on a large, cold venue, shards change primary with no fault

## Found by

The runs on [separate machines](../machines.md).

## How it showed

Every large venue had takeovers in the first 5 s of its first load. Sequencers on the slower hosts took turns of 100 to 400 ms, against a timeout of 120. It was not run again.

## Cause

Unknown. Compilation, first touches of memory and a host's withheld cores are guesses that nobody has tested.

## Fix

None was attempted, for lack of time. We would first record safepoints, page faults and a profile of the sequencers' threads through those 5 s.

## Cost

None, since nothing was changed.

## Test

None. It has only been seen on many machines. A simulated pause would show the takeover, which is right, and not what causes the pause.
