# A limit: with the standby far behind, a takeover needs over 2 s

## Found by

The measurements of [takeovers](../takeover.md#a-standby-far-behind), on 0.1.0.

## How it showed

In the simulator, South was cut off under 500 orders a second, and came back as North lost power. West's links were narrowed to 1 KB in flight.
After a cut of 5 s, acks resumed in 1.07 s. After one of 15 s, they took 2.24 s.

That is a scale model, with tiny journals. It shows that the time grows with the backlog, and not where the real limit lies. Real processes were not measured again, at 2 million entries or at 10 and 30 s of the peak.

## Cause

West leads at once, but nothing is final until South has all that it missed. Past the journal that West keeps, that is a checkpoint and the history up to it.

## Fix

None worked. We gave the copy four times the window, in case it waited for its own grants:

| South was away for | 5 s | 15 s | 30 s | 60 s | 120 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| acks stopped for, s | 1.04 | 2.24 | 3.91 | 7.51 | 14.8 |
| with the wider window | 1.04 | 2.24 | 3.91 | 7.50 | 14.8 |

So the link is the limit. More connections or compression, as the journal's backlog has, would only move it.

**While a copy means all that came before, no fix exists.** An ack needs two sites, South is the only second one, and it can have been away for any time. So any amount must cross a link of finite speed first.

| way out | verdict |
| --- | --- |
| Slow admission while the standby lags | It does nothing for one that is cut off, unless trading stops whenever a site is away. |
| Ack from West alone meanwhile | It breaks promise 1. |
| South counts with only the journal's end, and fills the hole later | It is the only real fix, and was not built. A journal with a hole can't be ranked in a vote, or lead, so the vote, recovery and the stored format would all change. We would not risk the acks for it. |

An emptied replica already counts as soon as it has a checkpoint, and fetches its history later. We measured what the same would gain here, by timing the checkpoint's arrival:

| South was away for | 15 s | 30 s | 60 s | 120 s |
| --- | ---: | ---: | ---: | ---: |
| the checkpoint had arrived after, s | 1.60 | 2.81 | 5.62 | 11.2 |
| acks stopped for, s | 2.24 | 3.91 | 7.62 | 14.9 |

That would pass the test, and fix nothing: the books grow with the absence too, and in this model they take three quarters of the time. It was not built, also because the missing stretch would then lie in the middle of a history, with West's as its only copy.

Every caller has its reject or "unknown" within 2 s meanwhile.

## Cost

None, since nothing was changed.

## Test

`LaggingStandbyTest.acksResumeWithinTwoSecondsWhenSouthLacksMoreThanWestKeepsOfItsJournal`, which is expected to fail. `LongTakeoverTest.whileTheStandbyIsBeingFilled` shows the answers.
