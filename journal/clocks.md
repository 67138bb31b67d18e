# Starts and timers without the time of day

## The problem

Three things went by clocks, and each had a bug that no patch could end.

| what | how it worked | what stayed wrong |
| --- | --- | --- |
| Reports "from now" while a shard is away | Gateways and replicas noted when they had seen each stamp, on monotonic clocks, and searched the history for the logon's moment. | [It started early](bugs/reports-start-early-after-reboots.md) if all who had seen the entries rebooted: about 1 seed in 300. |
| Calls and freezes | Steps forward were journaled. Steps back were guessed from the stamps. | [A call ended late](bugs/small-clock-error-prolongs-calls.md) by an error that no primary had seen begin. |
| Dated orders after a restart | The earlier of two clocks won, unless the stamps spoke against it. | [Orders traded late](bugs/slow-clock-wins-after-restart.md) under one slow clock. |

Each of those pages shows two runs that leave the same disks and clocks, and need different answers. A better guess can't help then. The venue must either know, or refuse.

## A start is a position

"From now" is a position that the shard gives after the logon, confirmed by a second site. If a shard gives none within 1 s, the logon is refused. A client that would rather miss that shard's reports says `startsLate`.
The timelines, their file, their exchange between replicas and the search are gone.

- **The limit.** The old hold lasted 200 ms, about as long as a takeover. A refusal at that point would turn each takeover into failed logons, so it comes after 1 s. The Java library gives a logon 2 s.
- **Actions behind the logon wait.** The first design sent them at once, as before. But an order on a healthy shard would then rest, the logon would be refused for another shard, and the next logon from now would skip that order's fills.
  The wait is one confirmation, and only for a logon that lacks a cursor.
- **`firstLogon` stays.** A connection can still break between the logon's answer and the first heartbeat. The text now holds only eras and positions. After a resume, such a start moves back to the cut, where it used to be searched for by its stamp.
- **Version 4 gets no rejected subscription.** The Java library of 0.4.0 would ignore the reject, and wait for ever. Its answer waits for the shard, which is as true.

## Timers count only what one primary saw pass

Within an epoch, a stamp is the primary's monotonic clock plus an offset, and the offset changes only by a journaled `ClockStep`. Timers move by exactly those steps, so setting clocks back no longer needs a new epoch.
An error of over 100 ms is corrected at once, and one of over 1 ms once it has lasted 2 s. Without that wait, a primary that follows its peers' clocks would journal the jitter of their statuses.

The gap between an epoch's start and the entry before it counts as no time, since two clocks stamped its ends. So a timer is never short. While one runs, an idle primary journals the time each second, which bounds what a change of primary can lose.

- **The start record is itself the step.** A separate entry for the gap would leave a moment in which the books had taken it for time, and a primary could die in between.
- **A protection's window is a timer too.** With only calls and freezes counted, a fill from an hour ago would have an age of zero after a takeover of an idle shard, and could trip the protection. So the time is also journaled when the last fill leaves its window.
- **The end of a freeze is journaled.** A risk query used to judge it by the time of day. It could then call a freeze over that a takeover would bring back.

**Cost.** Each change of primary prolongs a timer by the time without one, and up to 1 s. In `ReplicatedMarketTest`, the loss of the primary adds 0.95 s to a call. A call also outlasts a long stop of the venue, where it used to end.

**Not chosen.** Counting the gap whenever the same agreed clock ran through it. A new primary can't tell whether a step was due that the old one had yet to journal.

## A date needs two clocks

Statuses between replicas carry the agreed time, so one that restarts takes its peer's. It follows that only forwards, apart from a large step that lasts: each status loses its trip, and two replicas that followed each other would sink by 35 ms a time.
Of three clocks that all differ, the middle one counts.

Each replica's witness keeps the agreed time across a restart. Two that have both restarted go on with it if their witnesses agree, and one of their clocks does too.

With two that differ and no such memory, stamps take the earlier. An order whose date lies between the two may then neither trade nor expire.
At first they also took no less than the books had reached. That was one more guess, and it [expired orders early](bugs/corrected-stamp-seconds-fast-clock.md).

The first design had the whole shard take only cancels. But any client could then stop the shard, with one order dated between the clocks. So such an order is rejected, and only a book that holds one is barred. Its call doesn't uncross either, unless an operator forces it.

## Checks

`simulator/StampAudit` holds every batch of every seed against true time. `WrongClocksTest` does so for calls and dated orders, under random reboots and clocks that are wrong by 0.2 s to an hour.
The simulator's WebSocket clients defer their starts and start late, and nothing that followed a refused logon may be sequenced. `tools/mutants.txt` weakens each rule above.

The journals of level 7 replay by the old guess, which is frozen in `book/GuessedSteps`.
