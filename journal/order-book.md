# The order book

## The problem

One thread must match a whole shard with no garbage. Ten million orders must fit in 150 bytes each with no pause for
growth, prices may be dense or 10^12 ticks apart, and checkpoints and snapshots need a consistent picture while matching
goes on. The speed target is twice exchange-core's book.

## How it was measured

Every figure here is from a busy shared machine. The same build gave anything from 3.6 to 11 million actions/s in
separate runs, and a first comparison of variants in separate processes ranked them at random. So variants were loaded
side by side in one JVM and played in alternating slices of 250,000 actions of `BenchmarkFlow`. The tables give each
variant's best slice in two such runs, in million actions/s. Compare only within a table.

## Price levels

| structure | commit | 1 instrument | 2,400 | a million levels: rising, scattered | failing `fok` there |
| --- | --- | --- | --- | --- | --- |
| radix tree, totals in every fork | `e7acf9e` | 9.3, 10.7 | 2.1, 2.0 | 0.6 s, 1.1 s (an earlier run) | 0.04 ms |
| **radix tree, fork totals from 512 levels** | `b4459f0` | 10.4, 11.8 | 2.2, 2.4 | 0.7 s, 1.9 s | 0.05 ms |
| sorted array, best at the end | `d55e2b1` | 9.8, 11.4 | 2.2, 2.2 | rising not done in 40 s | |
| treap | `41be0d8` | 7.8, 9.7 | 1.5, 1.8 | 0.7 s, 3.2 s | 36 to 246 ms |

The 16-way radix tree ties with the array on small books and has no bad insert pattern. It needs no rebalancing, so
subtree totals are easy to keep; the treap had none, which is why its `fok` is slow. The price is memory when every order
has a scattered level to itself: 169 bytes an order against the treap's 144, which is over the target. With a dense
level each it is 142, and with ordinary depth 105.

Totals wrap at 2^64, which is harmless while a book has too few orders (9.2 million) to reach 2^63. Past that a `fok`
ignores them, and is decided as in [the next section but one](#a-fill-or-kill-that-its-own-order-blocks).

### A tree, or arrays indexed by price

The other classic structure gives each price a fixed slot. We built it as arrays of 16 neighbouring prices under the same upper tree, and
also gave the tree *shortcuts*: each side remembers its lowest forks for 256 neighbouring prices. The first three rows are the median of 30
alternating slices, in ns an action, on a slow day. The others are single runs of `BookBenchmark`, side by side, with the longer prefetch below.

| book | tree alone | **tree with shortcuts** (`49c17ef`) | arrays (`70863b4`) |
| --- | --- | --- | --- |
| dense, 10,000 orders | 186 | 174 | 180 |
| prices 1,009 apart, 10,000 orders | 113 | 119 | 130 |
| the hot shard of a spike, with other work evicting it | 354 | 296 | 260 |
| 2,400 dense books, million actions/s | 3.2 | 3.6 | 3.1 |
| 2,400 sparse books, million actions/s | | 2.8 | 1.9 |
| a million dense levels: insert, sweep, bytes an order | | 0.36 s, 0.11 s, 142 | 0.38 s, 0.12 s, 142 |
| a million scattered levels: the same | | 0.76 s, 0.44 s, 168 | 0.94 s, 0.74 s, 747 |

The arrays led on the spike in that run, and trailed by 6% in one with the longer prefetch. They lose wherever prices are sparse, and
there any client could make an order cost five times the memory target. The tree stays.

### A fill-or-kill that its own order blocks

Totals can't say what is ahead of an account's own order, so such a `fok` walked the queue: 40 to 180 ms against a million orders, and
again for the next, since it changed nothing. These options were reasoned out, and only the last was built.

| option | why not |
| --- | --- |
| Refuse after a number of steps | It changes outcomes, so old journals would replay differently. |
| Always list each account's orders | A further cache miss for every order that rests or leaves. |
| Remember each asking account's obstacle | Every new account walks again, and so does one that rests and cancels an order at the front. |
| **Survey a side once a walk has failed there** | |

The first failure after 64 steps only marks the side. The next builds a `Survey` as far as it walks: stretches of 16 to 64 neighbours in a
treap of sums, and a pairing heap for each account. An order is thus passed twice, however many ask. A survey ends after 16 changes for each of
its orders with no question, which pays for the next. Without one, a change to the book tests one counter.

What is left: those two walks each hold the shard up once. A mass cancel or a query for open orders still looks at every order of the books that it
names, though at most 2,048 in a turn.

## Pages, on the heap and off it

Orders, levels and index buckets live in pages of 128 KiB, and the index grows by linear hashing, one bucket at a time.
The first version used `long[]` pages, on the guess that never copying a table meant never pausing. But the collector
copies each new page. While 10 million orders were added under G1 with a 10 ms pause goal:

| pages | young pauses | median | longest |
| --- | --- | --- | --- |
| heap | 28 | 13 ms | 26 ms |
| heap, 8 MB young generation, promoted at once | 121 | 5 ms | 13 ms |
| **direct memory** | 1 | 3 ms | 3 ms |

| pages, without huge pages | 1 instrument | 2,400 |
| --- | --- | --- |
| heap | 11.7, 11.6 | 1.3, 1.4 |
| **direct memory** | 14.9, 14.8 | 1.5, 1.7 |

Access to direct pages is unchecked, so it is confined to `Slab` and `Memory`. Direct memory also misses out on
`-XX:+UseTransparentHugePages`: with that flag, heap pages led on 2,400 instruments (1.5, 1.9 against 0.9, 1.3). With
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.arena_max=1` as well, direct pages led again (1.3, 1.9 against 0.8,
1.4). Both trials ran at a load average of 67 and need repeating.

## What didn't help

- Dropping only the bounds check on heap pages changed nothing. One flat array gained about 28% on one instrument, so the
  cost was the extra dependent load, but a flat array must be copied to grow.
- The state hash was suspected, and costs 2 to 4%.
- Four buckets an order instead of two gained 2 to 7% on one instrument and nothing certain on 2,400, for 8 more bytes.

## Where the target stands

The rates are among [the earlier figures](earlier-figures.md#the-books). On 2,400 instruments the target is met when actions come in groups, as they do
in an engine. **On one instrument the book is at 1.4 to 1.8 times the peer, short of twice.** Beside the peer's 69 ns an action, twice would be 34.

| attempt, on one instrument | ns an action |
| --- | --- |
| before | 64 |
| **shortcuts, a book's counters and both ladders' heads in one line of direct memory, and each record located once** | 48 |
| **and the table of pages outside the heap, which spares three checks a read** | 45 to 48 |
| and static tables, so that no object lies between the matcher and its memory (a trial that allows one set of books) | 42 |
| and four buckets an order | 42 |
| and no state hash at all | 39 |
| the third line with the Parallel collector and uncommon traps, or with unlimited inlining | 47 to 52 |
| the third line with that collector, on 1,500 orders, with the kinds of action in a fixed cycle | 38 |

So even without the state hash, or with the cache and the branch predictor on its side, it misses. The profile by instruction is flat. Its one peak,
a sixth of the time, is a cancel waiting for its bucket and then its order, since 10,000 orders just overflow the 1 MB second-level cache. A tenth is
the benchmark reading its flow. The rest is spread thinly over several hundred instructions. A smaller record would help, but exact IDs, self-trade prevention,
views and the state hash all need their fields.

## Prefetching

In an engine the misses matter more than the instructions. We replayed the hot shard of a spike in groups, read 30 random cache lines for each action to
stand in for the thread's other work, and timed only the book. Medians of 60 alternating slices, in ns an action, on a busy machine:

| prefetch | groups of 32 | groups of 8 | 2,400 books | one book |
| --- | --- | --- | --- | --- |
| before: buckets, orders, one neighbour and the root | 380 | 366 | 723 | 140 |
| **the new layout; the second order of a bucket, both neighbours, and a new order's level and tail** | 217 | 262 | 362 | 106 |
| and every search from the root, makers, and the levels of replaces (`49c17ef`) | 240 | 276 | 388 | 117 |

We expected the last to win, since it leaves hardly a miss to the matcher. But its loops have lengths that can't be predicted, and Java has no prefetch
instruction: each load must complete. Even the kept version costs a quarter of the rate when everything is in the cache already.

## A sweep of 100,000 orders

The profile of one, from the order to its receipt, had three stages that mostly waited for each other:

| thread | ms | of which |
| --- | --- | --- |
| shard | 47 | book 16, encoding the fills twice 8, ID index 8, first touch of new memory 4 |
| gateway of both parties | 45 | decoding 9, and most of the rest for 200,000 reports |
| the two clients | 38 | making each fill's `Execution`, twice for the taker |

In the book each maker is a miss that waits for the last. With makers scattered over 2.4 million orders, in ms:

| attempt | one level | about 100 levels | about 12,000 |
| --- | --- | --- | --- |
| none | 22 to 25 | 25 | 27 |
| load two makers ahead while filling one | 22 | 28 | 31 |
| walk 32 ahead, then load their buckets together | 17 | 25 | 27 |
| **walk the queues of 16 levels side by side** | 16 | 15 | 14 |

One long queue whose orders lie far apart gains nothing: `BookBenchmark deep` took 33 ms against 35. End to end, this and a cheaper receipt in the client were
lost in the noise (receipts in 110 to 169 ms against 144 to 219, and no change in the stall, on a day when everything took twice as long).

What did show was letting the gateway start before the shard has finished. The shard now sends every fourth block of a long group at once. Switched on for every other sweep
of one cluster, it took the median receipt from 156 to 130 ms, and the other instruments' stall from 101 to 83.

The stall that is left follows from one ordered history for each shard: a later ack can't pass the sweep's fills, in the engine or in a gateway. Pausing the matcher in the
middle of an action wouldn't change that, and would show queries and checkpoints books that are ahead of their position.

## Growth

While 10 million orders were added, 8,012 inserts made a table grow. Growing took 0.38 ms at most, and over 0.1 ms 34 times. Inserts that grew nothing were held up as often (51 times),
and for up to 8 ms, so the longest insert says more about the machine than about the book.

## Views

Each view starts a generation, and an order is stamped when it is made or changed. An order with an older stamp is still
as the view must show it, so it is delivered when the view's cursor reaches it, or just before it changes if the cursor
hasn't. A view of all instruments scans the pages. A view of named instruments walks their levels, so its cost doesn't
depend on other books. It ends by counting the orders that it owes, because new ones could otherwise outrun it.

A restore sorts orders by priority and then queues them. Indexing them last, at the final size, cut 2.5 million orders
from 1.8 s to 0.7 s at similar load.

## Room for mass cancel

Each order holds its account and its session, which names its firm. Addresses differ between a restored replica and one
that replayed, so a mass cancel must never act in address order. It can walk books as `BookWalk` does, by instrument,
side, price and time, which is the same everywhere, and remove each match with `withdraw` and `discard`, which keep views
and the state hash right. If walking is too slow, a list of orders per account or session takes 8 bytes an order; its
matches must then be sorted by instrument and order ID, or the loader must rebuild the lists in a set order.

## What each part costs

Records and forks have [since become smaller](engine-cost.md#memory).

| what | cost |
| --- | --- |
| resting order | 104 bytes of direct memory, and 24 more if its ID packs to over 23 bytes (a UUID packs to 16) |
| book | 192 bytes, from its first action |
| price level | 38 bytes with dense prices, about 65 with scattered ones, and 128 at worst |
| finding a level | two steps among dense prices, and at most 13 whatever their number and spread |
| `fok` that lacks quantity | at most 512 levels or 200 totals are read, in a book of up to 9.2 million orders |
| any other `fok` that can't fill | about 130 steps and one search of a tree. On a side that has had none lately, the first two walk as far as their obstacle. |
| what those two leave behind | up to 45 bytes of heap for each order that they passed, and upkeep for changes among them |
| growing a table | one 128 KB page at a time; 0.4 ms at worst on the way to 10 million orders |
| orders in a shard | what the engines' [memory budget](../docs/sizing.md#memory) allows |

Memory freed by one book is reused by any other in the shard, but isn't returned to the system.
