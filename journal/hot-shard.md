# The hot shard at high rates

## The problem

At 1.2 million actions a second from 50 sessions, the venue rejected 17 to 29%, where 0.2.0 rejected under 1%. The hot matcher was 76 to 92% busy, though [its benchmarks](engine-cost.md) had improved.
On separate machines, with eight gateways a site, it collapsed at 1.5 million.

**The matcher now costs what it did in 0.2.0, and no less. The tail is still about twice as long.**

## The cause

We suspected cache misses on what the sequencer wrote, and the market's steps. A profile on a real cluster showed the matcher decoding its own events again: sending them took 19% of it, against 3.5% in 0.2.0.
On separate machines that decoding took 55%.

The matcher noted which links wanted each event, but only for whole gateways at the live offset. The worker that runs a gateway's uplink has a channel of its own, and so never used the notes.
A link that lagged also replaced the one piece that all the others needed, so each overload made the matcher slower. The benchmarks had two links, both live.

## Notes that name no link

| option | verdict |
| --- | --- |
| Give channels the live notes too. | Not built. It does nothing for links that lag, or past the 64th. |
| Keep a ring of who wanted each group. | Not built. Every logon would make it stale. |
| **Keep a ring of each group's sessions and instrument.** | It takes 8 bytes an action and at most 2 MB a shard, and serves any link at any recent offset. |

Quotes, triggered stops and self-trade cuts now have notes too. Only blocks with a control, a bust, a mass cancel's answer or part of a longer group are decoded.
Groups in a row that the same links want are merged. Excerpts for eight gateways take 40 to 50 ns an action, or 6% of the matcher.

Three alternating runs each, on a host that withheld up to 15 cores. Cells are North's hot matcher, in µs of CPU for each action that the venue acked.

| offered | before | with the notes, and [the ranges' thread](#the-ranges-on-a-thread-of-their-own) |
| --- | --- | --- |
| 1.2 million | 0.52, 0.53, 0.58 | 0.42, 0.44, 0.45 |
| 2 million | no result, 0.43, 1.12 | 0.43, 0.41, 0.42 |

All but one of those runs were overloaded. In one from before the change, the client counted 75,868 wrong answers. Only its summary was kept, so their kind is not known.

## Cancels of orders that never entered

On separate machines the hot sequencer gave next. A tenth of it went to cache misses, one at a time, for cancels whose target was not among its latest IDs. Rejected orders make such cancels, so this too grows with an overload.

Both variants took turns on one thread, 2,048 actions at a time. Cells are the change in the time of all ID checks, which was 150 to 270 ns.

| share of cancels with an unused target | none | 10% | 50% |
| --- | ---: | ---: | ---: |
| load those lines together for a group (commit `6b5f3d11`) | +4% | +4% | 0 |
| **skip the history's recent tables while the sequencer has all their IDs, and ask the stem's mark first** | 0 | −18% | −38% |

An action's own ID already had both shortcuts.

## The ranges on a thread of their own

The indexer costs as much as the matcher, and matching stops when it lags. Half of it is [the ranges](id-index.md#ranges), and 70% when short counters are spread over very many accounts, since each then takes a range of its own.

Commit `23dc15bb` moved them to a second thread, for which matching did not wait. In one run each, the indexer fell from 756 ns an action to 398, and the new thread took 568.
**It was taken out again.** While the ranges lagged, IDs that come in order went to disk, and 14 tests failed. Waiting for both threads would have given a quarter more headroom for a quarter more CPU, on machines that were already short of cores.

## What gained nothing

| change | result |
| --- | --- |
| Hashing a stem a word at a time | A profile put 14% of the indexer there. Those samples were a neighbour's cache misses, and only moved. |
| Prefetching 64 actions at a time, not 32 | +0.5% of the books' and events' time. |
| The compiler's traps, more inlining and no ZGC, all together | 724 ns, beside 755 and 823 for two copies without them. |

## Against 0.2.0

Three alternating runs of 8 s at 1.2 million a second, each on a new venue, on 32 cores of a calm host. The new build also has changes to credit and mailboxes.

| | 0.2.0 | `5ddcd731` |
| --- | --- | --- |
| p50, ms | 5.9, 5.5, 5.3 | 9.8, 6.9, 6.3 |
| p99, ms | 39, 18, 16 | 272, 32, 29 |
| rejected, % | 0.23, 0.18, 0 | 2.7, 0.29, 0.40 |
| the generator's lag at the p99, ms | 0.9, 0.7, 0.6 | 2.6, 1.6, 1.4 |
| hot matcher busy, % | 56, 57, 58 | 56, 58, 55 |
| its busiest history thread | 33, 33, 31 | 62, 56, 55 |
| hot sequencer waiting for a core | 2, 0, 0 | 17, 12, 11 |
| cores in use | 23.0, 22.0, 22.2 | 25.8, 24.8, 25.1 |

Plain flow is 6% cheaper than in 0.2.0, which had no market: 560 ns against 596 for decoding, books and events, with both builds taking turns on one thread. Two copies of the new one agreed within 0.1%.
That includes the later savings. The market's own share [was 6%](market-engine.md), and was not timed again.

## What is left

| stage | what separates it from its roofline |
| --- | --- |
| matcher | About 900 ns an action in that cluster, for a target of 475. Three tenths are waits for memory, though the loads overlap, and Java has no prefetch that lets work go on meanwhile. The tail's hash and index, at 13%, could move to another thread. |
| indexer | It is nearly twice 0.2.0's, which over three sites is about half of the extra cores. Sorting a batch's IDs by pool might save a fifth, for 30 MB a shard. That was not tried. |
| sequencer | A third is system calls. On a full machine it also waits for a core, which [a plan of cores](disk-writes.md#why-the-sequencer-is-late) would end. |
| disk | Still 473 bytes an action. Each of [the remaining savings](disk-writes.md#the-bytes) gives up a way to repair, or rewrites confirmed data. Runs made from memory would save no bytes. |
