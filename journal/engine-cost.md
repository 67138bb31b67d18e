# What an action costs the engine

## The problem

For 3 million actions a second, the hot sequencer may spend 330 ns on one and the hot matcher 475. Release 0.2.0 took 560 and 860, and sessions' records and the market had added to both.
The costliest resting order had grown from 256 bytes to 328. A large uncross held its shard for seconds.

**The memory is won back. The times are not halved, and the stalls are shorter but over their target.**

## How it was measured

The machine, a Zen 5 guest with no hardware counters, was shared with other work, and one build took 550 to 1,300 ns by the minute. So each variant was loaded into one JVM with an engine's flags.
They took turns on one core, 4,096 actions at a time, and the tables give the median ratio of the thread's CPU time. All variants ended with the same digest.

On separate cores, copies of one build differed by 11%. On one core, the same variants in different runs agreed within about 2%, so a smaller step is not shown to be real.

The matcher's time covers decoding, books, events, the history's tail and its index, and excerpts for two gateways. Batches have 64 actions unless a line says otherwise.

## Where the time is

We expected cache misses, or the collector's barriers. Sampling by instruction showed neither to be the most. Outside the prefetch, samples lie evenly on an estimated 4,000 instructions an action, at about 0.1 ns each.
Loads that miss take about a fifth. Other flags (the Parallel collector, the compiler's traps, its usual inlining, no bounds checks) made no difference that separate processes could show.

A number took about 40 instructions to write, since Java 17 has no bit deposit and each 64-bit mask is an instruction of its own. A lookup in a library's hash table took about 50, and a session had five.

## The matcher, step by step

Each cell is that step's own change, in points of the time at the start. *Trading* is a flow in which nearly every order trades. *Filling* rests random UUIDs on all accounts, up to 2.2 million orders in the shard.

| step | the spike's hot shard | trading | other flows |
| --- | ---: | ---: | --- |
| One check for room in each record, and one fixed copy of the action into its event | −1 | −3 | |
| Sessions' counts in dense pages, found through a library's table | −2 | −1 | −8 with 10,000 sessions |
| A step's first 16 fills held as they are, not encoded and decoded | +1 | −12 | |
| [A record of 96 bytes](#memory), with no hash | +3 | +1 | |
| Forks of 8 children | +1 | +2 | |
| Prefetching an order's annex, and its neighbours in its session's list | −2 | −1 | |
| Numbers under 2^28 coded in 32-bit words, and IDs masked from a table | −4 | −5 | |
| Those pages in one open table of their own, and a session's two counts side by side | −3 | −4 | |
| Prefetch loops that touch no array | 0 | 0 | |
| Reading ahead across batches | | | −7 with 6 actions a batch |
| Prefetching the search from the root, where a shortcut fails | −2 | | −26 filling |
| Splitting 64 buckets of the index at a time | −1 | | −18 filling |
| Prefetching the first maker of an order that crosses | −1 | −3 | |
| **all** | **−14** | **−24** | **−33** filling; **−20** with 6 a batch; **−7** for the spike with UUIDs on those 2.1 million |

- The first step was meant to be the large one. It removed the checks, but the masks were the cost.
- [An earlier trial](order-book.md#prefetching) prefetched every search from the root, and lost. This one lists only the searches that are needed, without a branch, and drops each as it ends.
- Batches of 6 cost about 40% more than batches of 64. A matcher is woken for several at once, so they now come in one message and share a prefetch. Each still makes a block of its own.

## The sequencer

This covers decoding, checks, ID lookups and encoding, without sockets or fences.

| step | change |
| --- | ---: |
| The cheaper coding above | −10 |
| A counter's stem found by counting bits | −2 |
| IDs' lines loaded from plain arrays of hashes, and places only for cancels | −7 |
| **all** | **−19**, from 414 ns to 334 in that run |

The plan was a new fixed layout that carries an ID's hash and counter, and is only copied. It was not built:

- Every hash has a secret seed, of its process or its folder, so a gateway can't make one. All hashing is about 6% of the sequencer.
- It would add 8 to 16 stored bytes to an action of about 35.
- The sequencer must check every field, since one bad action would stop three replicas. Copying would spare only the encoding, which is now 5%, and would let a gateway choose the journal's bytes.

## In a cluster

One run each of `halyard bench --only stages` at 400,000 a second, with the steps up to reading ahead. The host withheld 0.3 cores from the first and 1.6 from the second, which also makes batches larger, so this is weak evidence.
The times include system calls and the cost of each turn, which the targets leave out.

| | before | after |
| --- | ---: | ---: |
| cores of all engines | 6.3 | 5.4 |
| the hot sequencer, ns an action | 2,704 | 2,457 |
| the hot matcher | 1,319 | 1,166 |

## Memory

| the costliest order | before | now | how |
| --- | ---: | ---: | --- |
| its record | 112 | 96 | The view's stamp lies above the two quantities. The hash is worked out again when needed, and one number names both trail and terms. |
| a trail and a long ID | 56 + 24 | 64 | They share one cache line, the *annex*. |
| the index | 8 | 8 | |
| a level and a fork | 32 + 96 | 32 + 56 | Forks have 8 children, not 16. Twice the shortcuts cover the same 256 prices. |
| **all** | **328** | **256** | The budget counts it twice. |

A usual order takes 104 bytes where it took 120. One with a long ID and no trail takes 168 where it took 144. The smaller record and forks cost about 4% of the matcher, which the prefetches have repaid.

The heap was the other bound. A sweep's fills waited in one array that doubled, at 320 bytes an order. In pages they need 160.

## Uncrosses

A group that spans blocks went whole to every worker of every gateway, and each decoded it. Now a block in the middle of such a group is dealt step by step. Its first and last steps still go to all, so no dealer keeps state between blocks.

These are single runs on a default local cluster with 32 cores, under a profiler, while the host withheld 1 to 2.4 cores. The second column has all steps above up to reading ahead.
The other instruments' orders came from the sessions that took the fills, so their wait includes the clients' own.

| | before | after | target |
| --- | --- | --- | --- |
| 500,000 orders in one book: the other instruments' longest wait | 2.4 s, with 176 rejects | 0.86 s, with none | 0.25 s |
| … the CPU time of North's matcher | 3.5 s | 1.0 s | |
| 2 million orders in 2,396 books | not done in the time allowed | others waited about 2 s, for 6 s | done in 1 s |

In that opening each matcher spent 3 s, and uncrosses came 128 at a time, so a round took about 0.6 s. A round is now sized by the last one's work, to 32,768 steps and fills. Calls that end by time come 32,768 orders at once, not 131,072.
**That has not been timed on a cluster,** and it shortens only the waits, not the opening. Nor was the cascade of 100,000 stops timed again.

A profile of the opening put over a third of the uncrosses' time on decoding their events again to deal them: once for the live links, and once more for each link that has fallen behind. Much of the code is also cold, since the warm-up has no auction.

One book can't get under 250 ms as one entry: its books and events alone took 330. It could trade in slices, with any other entry for that instrument first finishing the rest, as expiries do.
The sequencer would have to hold that instrument's actions meanwhile, and checkpoints, `check` and the audit would have to know a half-done uncross. That was not built.

## What separates each stage from its roofline

| stage | what is left | what would take it away |
| --- | --- | --- |
| sequencer | A third is three rounds of cache misses: the IDs' lines, a cancel's target, and the filter for random IDs. A quarter is decoding and checks. | Real prefetch instructions, which would overlap the misses with the rest. |
| | In a cluster at 400,000 a second, all that is about a quarter of the sequencers' time. Nearly half is system calls. | Fewer packets. Each one that is left carries something that an ack waits for, or is already paced. |
| matcher | Books take about 30%, their prefetch 20%, the history's hash and index 13%, events 12% and decoding 8%. | A second matcher for plain orders, from bytes to bytes with no objects. It would state the rules twice. |

## Placing instruments on matchers, which was not built

Clients compute an instrument's shard, and each shard has one ordered history. So a table could only divide one shard's books among threads, and one thread would still number, write and index all their events.
Books and prefetch are half of the matcher, and their share would fall from 52% of the flow to 35%. With the writing on the hot thread that is 16% off it at best, for two more wake-ups on every other instrument's ack.
Sessions' lists, views, sweeps and protections also span a shard's books. Moving instruments between shards would give the whole gain, and needs clients that [follow a report's shard](format-6.md#protocol-4).
