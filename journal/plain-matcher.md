# A plain order in the matcher

## The problem

Above a million actions a second the hot matcher fills first, and 0.4.0's tail was worst when most orders traded. The budget was 0.64 of 0.4.0's cost on every flow, and a repeat for no more than a new action.

**Both are met only when most orders trade.** These are three runs of `halyard costs --only matcher,repeat --flow F` at `06ee6320`, each with a new seed, at a load average of 20 to 30.

| flow | the matcher, to 0.4.0 | a repeat, to 0.4.0 | a repeat, in new actions |
| --- | --- | --- | --- |
| trades | 0.63, 0.59, 0.58 | 0.42, 0.44, 0.44 | 0.80, 0.88, 0.84 |
| quotes | 0.83, 0.88, 0.82 | 0.48, 0.47, 0.49 | 1.14, 1.07, 1.08 |
| replaces | 0.84, 0.87, 0.84 | 0.46, 0.46, 0.45 | 1.12, 1.25, 1.10 |
| deep | 0.78, 0.80, 0.84 | 0.51, 0.53, 0.54 | 1.02, 1.14, 1.02 |
| uuids | 0.79, 0.81, 0.80 | 0.52, 0.56, 0.54 | 1.10, 1.07, 1.07 |

Most of the gain is in cache misses, so we expect less of it on a calm machine. It has not been timed on one, nor alone in a cluster.

## How it was measured

All figures are from the venue of [`halyard costs`](costs.md), on 32 shared Zen 5 vCPUs at a load average of 25 to 100, unless a line says otherwise. For the steps, up to five builds took turns in one process.
One build's ratio differed by up to 0.13 between processes, and by about 0.03 within one. So a step under 0.03 is not shown to be real, and some rest on a profile instead.

One wrong start: sampling every 50 µs made the run twenty times slower, since a signal costs nearly that here. 300 µs served.

## Where the time was

We expected the rare features' branches, and planned a second, short path around them. The profile showed cache misses instead. The compiler already folds a plain order into about eight calls, and all the tests for terms, views, surveys and limits came to a few percent.
What plain orders paid for rare features was **memory**: each feature had a table, and no prefetch knew of it. A miss alone takes 150 to 200 ns here, and one among many 20 to 35.

| a miss for | the feature | share of the matcher |
| --- | --- | --- |
| each side's position, in two or three steps | a firm's first risk limit | 26% when most orders trade, 6% of quotes |
| the book's weight, and its account's count of orders | the guard against heavy orders | 14% |
| the session's row, searched seven times for a report | report numbers, and cancels on disconnect | 4% |
| the level that a replace moves to | none: the prefetch had overlooked it | 12% of replaces |

So no second path was built, and the rules are still written once.

## The steps

Each cell is the ratio to 0.4.0 before and after that step, in one process. The weights' new layout (`fb74863b`) came first, and gave 0.91 for quotes and 0.94 for trades.

| step | quotes | other flows |
| --- | --- | --- |
| **Trades of firms without limits are queued,** and 128 posted together. Buckets split 64 at a time. | 0.91, 0.92; in the profile 5.9 points to 1.5 | trades 0.94, **0.61** |
| **The prefetch loads weights and sessions' rows,** and a report finds its two rows once. | 0.93, **0.78** | |
| It takes 64 actions, and not 32. | 0.80, 0.80; again 0.83, 0.82 | deep 0.85, 0.78 and 0.88, 0.83; replaces 0.87, 0.83 |
| It follows a replace to its new level, and skips the session's list for an order that stays. | | replaces: those misses fell from 12.5% to 3.5%, and the prefetch rose from 27% to 35% |
| **Accounts' counts are kept in bulk** until the shard has had an order that cancels its own. | 0.85, 0.81 | replaces 0.85, 0.80; deep 0.87, 0.83 |
| An action is decoded with one check of its limit, and its cursor in a register. | 0.86, 0.82 | replaces 0.85, 0.83; deep 0.80, 0.83 |
| Checksums are taken in place, a reader who keeps up proves no offset, a fill-or-kill looks at the best level first, and an order's terms are tested once. | 0.82, 0.79, with two steps that were later dropped | replaces 0.90, 0.90 |
| Events aren't sorted for links without topics. | | uuids: 2 points in the profile |

The steps don't add up to the whole. Meanwhile each gateway core got links of its own, which gave the matcher more followers.

No stored byte changed. The queue of trades is posted in order, and before anything that could tell: a limit, a bust, a recount, the day's end, a checkpoint or a digest. So firms lapse at the same trade as before.
While accounts' counts are kept in bulk, the guard is told of 2,048 more orders than are counted, so its bound stays true.

## Repeats

A repeat was looked up twice, decoded three times, and then counted its position from a landmark up to 320 bytes back.

| step | the matcher's part of a repeat |
| --- | --- |
| Find, confirm and copy in one pass, with exact landmarks | 0.42 to 0.47 of 0.4.0 |
| The prefetch hands its place on, so the ID is hashed and found once | 1 to 4% less again |
| Amid repeats the sequencer asks its latest IDs before the history's screen | its own part: +1, −7 and −10% for quotes, replaces and uuids |

An earlier patch had a landmark for every 64 bytes, which takes 12 MB more a shard and still skims. Now one word for each 256 bytes has a bit for every action that starts there, and the first one's position. It takes the memory that it did, and nothing before the event is decoded.

## What gained nothing

| change | result |
| --- | --- |
| Leaving checkpoints, sweeps and the history's chores out of turns that only match (`7e069f11`) | 0.97 to 1.03 in six runs, with batches of 4 and of 64. Polling them was 3.5% of the matcher. Called a hundred times less often, they stayed uncompiled and cost as much. It also needed every wake-up to say why it came, so it was taken out. |
| Prefetching the records that new orders will take (`8b9ec30c`) | 0.83 without and 0.82 with; deep 0.84 and 0.83. The misses are on the free list, which is a chain. |
| Prefetching the session's newest order | 0.82 without and 0.80 with; deep 0.80 and 0.78. It is only written to. |
| Spreading the prefetch between actions | Not built. A load holds up the processor until it returns, so it can overlap only about 400 instructions, and the misses would overlap each other less. |
| Telling waiting disk lookups of new IDs only when they are asked | Not built. It would save 1.4 points, but a slow lookup outlasts the tail that it would have to search. |

## What is left

These are points of 0.4.0's cost for quotes, from four processes that each sampled 0.4.0 and `481c0bc6`, at a load average of about 80.

| | 0.4.0 | after | what bounds it |
| --- | ---: | ---: | --- |
| the books | 42 | 23 | Spread evenly. About a third is misses that no prefetch can foresee: free lists, a third order in a bucket, and the index's growth. |
| their prefetch | 18 | 20 | About nine lines an action, at the rate that this machine overlaps them. Only real prefetch instructions, or fewer links in an order, would lower it. |
| events, report numbers and the ID's hash | 12 | 8 | The formats. |
| the tail and its table of IDs | 7 | 7 | One miss an action. |
| excerpts | 6 | 6 | A copy and a checksum for each link. |
| decoding | 3 | 3 | |
| the rest of a turn | 12 | 10 | Code and data that are cold in this instrument, since all other stages have just run. |
| **all** | **100** | **77** | |

With batches of 4 the ratio was 0.81, and under a node's collector 0.84, in one run each.

Two ideas are left, and together they would not reach the budget. The sequencer reads no weights while a shard is plain and small, so the matcher need keep none until then: about 4 points.
And an order could leave its session's list lazily, which would spare a cancel two of its eight or so misses: about 2.
