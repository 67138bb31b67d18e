# With the standby far behind, a takeover needed over 2 s

## Found by

The measurements of [takeovers](../takeover.md#a-standby-far-behind), on 0.1.0.

## How it showed

In the simulator, South was cut off under 500 orders a second, and came back as North lost power. West's links were narrowed to 1 KB in flight.
After a cut of 5 s, acks resumed in 1.07 s. After one of 15 s, they took 2.24 s.

That is a scale model, with tiny journals. It shows that the time grows with the backlog, and not where the real limit lies.

On real processes, `halyard scenario lagging-standby --rate R --lag N` cut off South's replica of the hot shard, and then killed North. The times are from West's log, and each is one run.
The machine was shared, with 24 cores and load averages of 70 to 100. It didn't carry the full peak in the last two runs, and `check` found promise 5 broken in the second of the three.

| cut, in seconds of the peak | entries behind | acks stopped for, s |
| --- | ---: | ---: |
| 5 | 1.0 million | 1.15 |
| 10 | 2.0 million | 2.19 |
| 30 | 6.0 million | 3.64 |

At half of the peak, cuts of 5, 10 and 30 s gave 0.78, 1.18 and 1.75 s.

## Cause

West leads at once, but nothing is final until South has all that it missed. Past the journal that West keeps, that is a checkpoint and the history up to it.

## Fix

[Packing ahead, more room and a longer journal in West](../lagging-standby.md) brought 10 million entries under 2 s. The time still grows with the backlog.

At first nothing worked. We gave the copy four times the window, in case it waited for its own grants:

| South was away for | 5 s | 15 s | 30 s | 60 s | 120 s |
| --- | ---: | ---: | ---: | ---: | ---: |
| acks stopped for, s | 1.04 | 2.24 | 3.91 | 7.51 | 14.8 |
| with the wider window | 1.04 | 2.24 | 3.91 | 7.50 | 14.8 |

So we took the link for the limit. More connections or compression, as the journal's backlog has, would only move it.

**While a copy means all that came before, no fix exists.** An ack needs two sites, South is the only second one, and it can have been away for any time. So any amount must cross a link of finite speed first.

| way out | verdict |
| --- | --- |
| Slow admission while the standby lags | It does nothing for one that is cut off, unless trading stops whenever a site is away. |
| Ack from West alone meanwhile | It breaks promise 1. |
| South counts with only the journal's end, and fills the hole later | It is the only one that keeps the time, but it risks acks. See below. |

An emptied replica already counts as soon as it has a checkpoint, and fetches its history later. We measured what the same would gain here, by timing the checkpoint's arrival:

| South was away for | 15 s | 30 s | 60 s | 120 s |
| --- | ---: | ---: | ---: | ---: |
| the checkpoint had arrived after, s | 1.60 | 2.81 | 5.62 | 11.2 |
| acks stopped for, s | 2.24 | 3.91 | 7.62 | 14.9 |

That would pass the test, and fix nothing: the books grow with the absence too, and in this model they take three quarters of the time. It was not built, also because the missing stretch would then lie in the middle of a history, with West's as its only copy.

Every caller has its reject or "unknown" within 2 s meanwhile.

### A journal with a hole: built, and not kept

In a prototype, West also sent its journal from the last final batch on. South synced that to a file of its own, which counted toward finality. Until its journal had reached the file, South neither voted nor stood.
Acks then resumed in 0.43 to 0.47 s after cuts of 5 to 60 s, and 2,000 seeds with binary clients passed. We did not count how many of those had a hole. Stories that struck while it was open failed:

| then | today | with the hole |
| --- | --- | --- |
| North stays lost, West's disk fails, and an operator resumes. | An order that was acked after the takeover survives, with all before it. | The order was acked at position 7,524, and South could reach only 21. |
| West's disk fails, and North returns. | South has all, and can lead. | The shard stayed halted, since South couldn't close its hole, and so couldn't vote. |
| South's process restarts without that file. | The witness exposes any lost sync. | The witness passed, though an acked order was gone from that disk. |

More protocol could mend the last two. Nothing mends the first: entries can't be matched without those before them, so South's copy is worth something only if North's disk comes back. While a site is lost, nobody knows that it will. Such an ack rests on West alone.

## Cost

Up to 384 MB of an engine's heap, and spare disk in West.

## Test

`LaggingStandbyTest.acksResumeWithinTwoSecondsWhenSouthLacksManyTimesWhatANearSiteKeepsOfItsJournal`. `theFirstAckAfterThatDoesNotDependOnWestsDisk` is the story that the prototype can't pass. `LongTakeoverTest.whileTheStandbyIsBeingFilled` shows the answers.
