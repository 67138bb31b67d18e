# Open: with the standby far behind, a takeover needs over 2 s

## Found by

The measurements of [takeovers](../takeover.md#a-standby-far-behind), on 0.1.0.

## How it showed

In the simulator, South was cut off under 500 orders a second, and came back as North lost power. West's links were narrowed to 1 KB in flight.
After a cut of 5 s, acks resumed in 1.07 s. After one of 15 s, they took 2.24 s.

That is a scale model, with tiny journals. It shows that the time grows with the backlog, and not where the real limit lies. Real processes were not measured again, at 2 million entries or at 10 and 30 s of the peak.

## Cause

West leads at once, but nothing is final until South has all that it missed. Past the journal that West keeps, that is a checkpoint and the history up to it.

## Fix

None was attempted, for lack of time. We would slow admission while the standby is in reach and lags by more than it can fetch in a second.
That doesn't help one that was away. It would have to count as a copy with only the journal's end, and a journal with a hole can't be ranked in a vote.

## Cost

None, since nothing was changed.

## Test

`LaggingStandbyTest.acksResumeWithinTwoSecondsWhenSouthLacksMoreThanWestKeepsOfItsJournal`, which is expected to fail.
