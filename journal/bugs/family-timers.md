# Family: timers and the time of day

Auctions' calls, freezes and dated orders all ended at a time of day. So a clock that was wrong, or was set, ended them early or late. [The list](README.md#clocks) has them all.

## Why patching failed

| the patch | what it left |
| --- | --- |
| Two sites had to agree on the time, after [one fast clock expired orders](fast-clock-expires-orders.md). | With only two clocks after a restart, [the slow one won](slow-clock-wins-after-restart.md). |
| The shard's own stamps broke that tie. | [A corrected stamp seconded a fast clock](corrected-stamp-seconds-fast-clock.md). |
| Timers moved back with the clock, after [a correction left them too long](clock-error-outlasts-its-fix.md). | [A brief setback ended every call](brief-setback-ends-calls.md). |
| Steps forward were [journaled](corrected-setback-ends-calls.md), and steps back were guessed from the stamps. | [A small error prolonged calls](small-clock-error-prolongs-calls.md). |

From stamps alone, a quiet spell looks like a step forward, and an error looks like its correction. Each patch guessed better for one story and worse for its mirror image.

## What replaced it

A timer counts only time that one primary saw pass on its monotonic clock, and every correction is a journaled step. Where two clocks differ about a date and nothing decides, the order neither trades nor expires.
The price is that time without a primary prolongs a call. [Starts and timers without the time of day](../clocks.md#timers-count-only-what-one-primary-saw-pass) has the design.
