# The matcher's long turns

## The problem

A sweep of 100,000 fills [held its matcher for 55 to 78 ms](cache-misses.md), and the gateway for another 37. The hot matcher also held [17% of the spike's slowest acks](where-the-time-goes.md), and the tail was longest when most orders traded or books grew.

**The stall behind a sweep is about a third shorter, since the gateway now works beside the matcher. The matcher's own time is still two to nine times its limit.** No stored byte changed.

## How it was measured

- **A venue.** A throwaway patch noted every turn's time, CPU time and phases, in a default venue with no feeds at 400,000 a second. It had the 32 EPYC vCPUs to itself.
- **One thread.** A throwaway program gave one shard's flow to the books, a real history and four links' excerpts, under a node's flags. Two or three copies of each build took turns, and all ended with the same digest.
  A figure is the geometric mean of the ratios of CPU time over 11 sweeps. The load average was 15 to 50, and two copies differed by up to 6%.

## Which turns are long

We expected a table that rehashes, a checkpoint or the collector. **None showed.** These are North's and South's matchers, in one run each.

| flow | turns | over 1.5 ms | of which a third or more was off the core | the most CPU time, ms |
| --- | ---: | ---: | ---: | ---: |
| `retail`, 30 s | 1,210,000 | 430 | 222 | 8.2 |
| `fill` with UUIDs, 15 s, to 2.6 million orders in the hot shard | 566,000 | 116 | 56 | 5.4 |
| `spike` with UUIDs on those books, 20 s | 908,000 | 102 | 33 | 3.5 |
| `sweeps`, 20 s | | | | 29 to 87 for each sweep |

The rest were nearly all bursts: 1,000 to 2,300 actions in a turn, at their usual cost. Matching was never held up by the index. A checkpoint took up to 14% of a matcher, in slices of about 20 µs.
Two checkpoints' first steps took 4.4 ms. About every five seconds one slice or one round of the history's chores took 3 to 5 ms, for no cause that a profile showed. Together those are under 0.1% of the time.

The p99 of those three flows was 5.4 to 7.3 ms on this host.

## The roofline

In C on the same busy machine, a miss that the next one waits for took 150 to 200 ns, and one among 64 took 13 to 16.

| a fill loads | lines |
| --- | ---: |
| its maker, when it is listed and again when it trades | 4 |
| the maker's neighbours in its session | 2 |
| the maker's bucket and chain | 1.3 |
| its position's bucket and row | 1.5, and was 3.5 |
| the slot of its ending in the tail's table | 1 |

That is about 140 ns, if the instructions hide behind the misses. It writes 35 bytes, which cost nothing. A fill now takes 280 to 550 ns on the one thread, and 850 to 1,300 in a venue on a slower host.

## A sweep's fills leave as they are made

An order's own event comes before its fills and has its result. So the fills were encoded and held, and only written once the last was made. The first block left after two thirds of the sweep, and the gateway then began.

| option | judgement |
| --- | --- |
| Hold the fills as plain words, and post positions after publishing | Not built. The first block would still wait for nearly half of the work. |
| Take the makers by number, and let the listener settle them after the order's event | Not built. The order would rest across makers that are still there, and positions would be posted in another order, which decides when a firm lapses. |
| **Foresee the result** | The books change just as they did. |

The prefetch already walked the makers' queues. At an order's 32nd meeting, `OrdersAhead` now walks all that it will meet, 32 levels side by side, and sums them. `Foresight` makes the result from the sums, the event is written, and each later fill goes straight into its block.
The match itself goes on as ever. If it ends otherwise, the replica stops, as it does for any broken invariant.

Fills are still held for a replace, an order with terms, one that meets an iceberg, a corridor or the bound on meetings, and one that rests in a book with terms.

| 100,000 fills, ms until | before | after |
| --- | ---: | ---: |
| the first block, in 100 levels | 28 to 36 | 3 to 4 |
| in 6,000 levels, with UUIDs | 35 to 43 | 7 |
| in one level, which is one chain of misses | 53 | 17 to 26 |

**The wrong guess** was that encoding once would save its 12%. The total fell by 0 to 4%, since the walk now loads both of a maker's lines.

## The steps

| step | a sweep | the plain spike | `retail` |
| --- | ---: | ---: | ---: |
| foreseeing | 0 to −4% | 0 | |
| **A search of the tail's table goes round its cache line** before it takes the next, which nothing had loaded. | −7% | −2% | 0 to −2% |
| **A position's bucket is a line of hashes,** so neither a new key nor a split loads a row. A position takes 90 bytes, and took 68. | −7% | 0 | +1% |
| **Eight chunks of the tail are kept ready,** and not one. A helper's work is taken up only between turns. | −3% | 0 | |
| **all** | **−16%** | −2% | −1% |

Each is about as large as the noise between two copies. The second and third are given with the other in place, and without it each showed 0 to −3%. The first three gave −15% with one level, and −3% with 6,000.

A process's first sweep took 78 ms where the next three took 60, and the difference lay in the listing and the prefetch, which were not yet compiled. A trial had an engine's warm-up sweep 60,000 orders in books of its own. It was not timed by itself, and is not in this build.

## In a venue

`halyard load --profile sweeps --seconds 20` as a new venue's first load, three alternating runs on a quiet machine of 32 vCPUs. Both builds are `4fa945cc`, the second with only the steps above and that trial, which can have helped one sweep in four. `check` passed on one instrument in 200. Times are in ms, for the worse near site.

| | before | after |
| --- | --- | --- |
| p99 | 80, 38, 36 | 30, 30, 12 |
| p99.9 | 240, 188, 144 | 125, 149, 99 |
| the longest ack behind a sweep: the median of 12, and their range | 190; 150 to 367 | 124; 98 to 204 |
| rejected | 21,155; 10,861; 0 | 0 |
| the matchers' logged turns, the median | 109 | 106 |
| the generator's lag, p99 | 0.8, 0.5, 0.4 | 0.4, 0.3, 0.3 |
| cores withheld | 0.37, 0.09, 0.04 | 0.05, 0.04, 0.02 |

So the stall is now the matcher's turn and the backlog behind it. **That turn did not get shorter there,** though it did on one thread. The gateways and clients now run during all of it, and we suspect that they slow it as much as the steps gained.

## Against 0.5.0

On the one thread, with two copies of each build, at a load average of 125. At level 8 both ended with the same digest.

| flow | a plain action | a sweep |
| --- | ---: | ---: |
| `sweeps` | 1.01 | 0.86 |
| the same with UUIDs, on 1.5 million resting orders | 0.99 | 0.83 |
| `retail` | 1.01 | |

So level 9's fixes cost the matcher nothing that this can show.

## A burst of trades wakes the resting links

Publishing was 11% of the matcher on `retail`, but 26% of its long turns. In such a burst many blocks end inside a group. Each counts as one that may concern everybody, so every [link without topics](gateway-cores.md#a-core-without-sessions) wakes, and catches up on 50 ms of history.

A trial woke them only for groups with a rare event. These are three alternating runs of 18 s on the quiet machine, traced, with `check` passing on a sample. A burst is a turn of over 800 actions.

| | as it is | the trial |
| --- | --- | --- |
| a burst's matching and publishing, ns an action | 2,855; 2,763; 2,761 | 2,438; 2,386; 2,457 |
| p99, ms | 33, 10.7, 9.8 | 18, 11.6, 9.2 |
| cores withheld | 1.6, 0.09, 0.05 | 0.4, 0.15, 0.05 |

Bursts were 13% shorter, and the p99 showed nothing. **It is not in this build,** since it changes when gateways hear of events, and has yet to pass the simulator's seeds.

## What was not the cause

The matcher takes 1.1 µs an action of `retail` in a venue, and 0.54 on the one thread of an idle machine.

| guess | test |
| --- | --- |
| Lines that the sequencer reads and the matcher writes, or small turns | West's matchers, with idle sequencers and turns four times as large, took 1.11 µs against North's 1.14. |
| Code that was compiled for the warm-up's flow | That flow first, on the one thread: 1.02 and 1.00. |
| Small pages | 97% of an engine's anonymous memory was in huge ones. |

The same one thread took 1.08 µs, under a profiler, while a venue ran beside it. So it is the machine: the other twenty busy threads share the matcher's caches, and perhaps its core.

## What stands in the way

- **Of a sweep at its limit.** Positions are still 21% of it, the two prefetches 28%, the history's hash and table 12%, and no other part has over 10%. Java can't prefetch without waiting, so misses and instructions add up.
  Posting positions in later, idle turns would save their fifth. A limit, a checkpoint or a digest could then have to wait for them, and it was not built.
- **Of a shorter stall than the sweep.** A shard has one ordered history, so no later ack can pass it.
- **Of a p99 near the floor.** A burst of 2,000 actions takes one matcher over 2 ms. Its profile is flat, as [before](plain-matcher.md#what-is-left).
  Indexing a block after publishing it would bring a slice's events 8 µs forward, and leave the burst as long, so it was not built.
  In growing books, splitting the index of orders is 10% of an action. An order's record has no room for its hash.
