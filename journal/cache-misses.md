# Mass quotes, sweeps and the matcher's misses

## The problem

[Two profiles missed badly](where-the-time-goes.md#pushed-further): `mass-quotes` had a p99 of 575 ms, and in `sweeps` one order's 100,000 fills held a matcher for 78 ms. On plain quotes the matcher was at 0.91 of 0.4.0's cost, against a budget of 0.64.

## How it was measured

A throwaway program gave the hot shard's part of a profile to the books, a real history and two links' excerpts, in batches of 32 and under a node's collector.
Up to six builds took turns on one thread, 8,192 actions at a time, and all ended with the same digest. A figure is the median ratio of the thread's CPU time.
`perf` sampled it, and a small JVMTI agent named the inlined methods.

The 32 Zen 5 vCPUs were shared, at a load average of 40 to 170. Two copies of one build differed by up to 4%, so small steps were timed with two copies of each.

## The roofline

A loop in C on the same machine, over 32 MB or more:

| a load that misses | ns |
| --- | ---: |
| and that the next one waits for | 150 to 210 |
| among independent ones, in a tight loop | 8 to 10 |

A plain action needs about nine lines that may miss, so 80 ns, and seven rounds of 160 that its group shares. The prefetch took about 170 ns of an action's 680.
**Its loops were too long.** The processor looks a few hundred instructions ahead, and a row took 30 or more, so only a few rows' misses overlapped.

A sweep's fill needs about ten lines too: the maker's two, its neighbours in its session, its bucket and chain, its position's bucket and row, and the slot of its ending. That is 100 ns, where it took 780.

## The steps

Each cell is what that step gains by itself, on top of those above it.

| step | the spike | mass quotes | others |
| --- | ---: | ---: | --- |
| **A quote that replaces another keeps its row** of `QuotedBooks`. Rows now link by number, where a side's coming and going took 18 lookups. | 0 | −21% | |
| The prefetch knows that a quote names two orders. It took it for a new bid. | 0 | −4% | |
| **A step's first cuts are held as they are,** like its fills, and not encoded and decoded. | 0 | −17% | |
| **Each round of the prefetch lists its lines, and `CacheLines` loads them in one tight loop.** Independent chains share rounds. | −6% | −2% | `retail` −1% |
| **A sweep lists 16 queues side by side, and loads 64 makers just before they trade.** It loaded up to 32,768 at once, which left the cache again. Uncrosses had worked this way, and now share the class. | 0 | 0 | a sweep: 79 ms to 58 |
| A block with nothing but one step's fills is dealt without being decoded. | 0 | 0 | a sweep: 58 ms to 55 |
| Terms, details and cuts are encoded with one check for room. | 0 | −4% | |
| The loop that loads the tail's table of IDs has no checks. | −3% | −2% | |
| The prefetch loads an instrument's `Market`, if it has one. | | −4% | |
| It follows a market buy to its maker. Its price of 0 had seemed to meet nothing. | | | `retail` −1%, which is within the noise |

No event or stored byte changed.

Together they gave 0.93 of the build before in [`halyard costs`](costs.md), on `quotes` and on `replaces`. Against 0.4.0 the matcher was 0.76 and 0.85 in two runs on `quotes`, and 0.60 in one on `trades`. **On quotes its budget is still missed.**

## In a cluster

Each cell is one run of 5 to 8 s on a new default venue with no feeds, for the worse near site, in ms. Nothing else ran, and the host withheld up to 0.6 cores. Nothing was rejected, by either build.

| | before (`2da8244b`) | after (`97550ed3`) |
| --- | --- | --- |
| `mass-quotes`: p50 / p99 | 6.1 / 49 and 5.8 / 40 | 4.4 / 22 and, under a profiler, 4.3 / 26 |
| `sweeps`, with one sweep: p99 / p99.9 / longest | 11.4 / 84 / 125 | 6.1 / 67 / 98 |

The 575 ms did not return with the earlier build either. It was from another host, and a venue that had had other loads. That build's sweep also had a worse median, so its minute may have been slower.
On mass quotes the near sites' matchers now take 2.5 cores. We didn't trace what the remaining tail waits for.

## What gained nothing

| change | result |
| --- | --- |
| Loading the forks above a level, in ladders that keep totals, and the first order in a maker's bucket (`c0be1c7c`) | 1.00 on deep books, 0.99 on `retail` and 1.01 on the spike. Adding to those forks is 8% of a deep book's action, but the rounds cost as much. |
| Keeping the forks' totals only once a fill-or-kill has asked | Not built. The first to ask would wait for a walk of up to a million levels. |
| Looking for stalls | Of over 100,000 turns, about 200 took over 0.2 ms of CPU time. Their samples lay all over the code, so we blame the host. |

## What is left

| in | share | what |
| --- | ---: | --- |
| a plain action | 14% | The lists' misses, which is near the roofline. |
| | 5% | The tail's table of IDs. |
| | the rest | No method has over 2%. |
| a quote | | It is two cancels and two new orders, in four events, and costs about three plain actions. |
| a sweep | 22% | Posting the makers' positions. |
| | 13% | The lists' misses. |
| | 12% | Encoding each fill, decoding it and encoding it again, since the order's own event comes first and needs its result. |

The sequencer was profiled and left alone. Its loads of IDs' lines are about 12% of it, and no other method has over 4%.
