# Open: on a large, cold venue, shards change primary with no fault

## Found by

The runs on [separate machines](../machines.md).

## How it showed

Every large venue had takeovers in the first 5 s of its first load. Sequencers on the slower hosts took turns of 100 to 400 ms, against a timeout of 120. It was not run again.

## Cause

Unknown. Compilation, first touches of memory and a host's withheld cores are guesses.

We tried to see it on a two-shard cluster that had five cores of a busy machine, and so no warm-up. North's engine was read from `/proc` around three loads of 5 s at 10,000/s.

| load | page faults of each sequencer | the compilers' CPU, s | a sequencer's wait for a core, s | takeovers |
| --- | --- | --- | --- | --- |
| first | 81 and 65 | 1.7 | 4.4 and 3.3 | 0 |
| second | 0 | 0.9 | 3.6 and 2.5 | 0 |
| third | 0 | 0.5 | 3.2 and 2.4 | 0 |

So sequencers do touch new memory in the first load alone, and the compilers are busiest then. Neither guess is ruled out, since a huge page can take 2.7 ms.
The only turns of over 100 ms were three of matchers in the first load, which cost no takeover.

## Fix

None was attempted, since it did not show. On machines where it does, we would first record safepoints, page faults and a profile of the sequencers' threads through those 5 s.

## Cost

None, since nothing was changed.

## Test

None. It has only been seen on many machines. A simulated pause would show the takeover, which is right, and not what causes the pause.
