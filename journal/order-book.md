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
ignores them and walks the orders, counting down so that nothing overflows.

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

Access to direct pages is unchecked, so it is confined to `Slab`. Direct memory also misses out on
`-XX:+UseTransparentHugePages`: with that flag, heap pages led on 2,400 instruments (1.5, 1.9 against 0.9, 1.3). With
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.arena_max=1` as well, direct pages led again (1.3, 1.9 against 0.8,
1.4). Both trials ran at a load average of 67 and need repeating.

## What didn't help

- Dropping only the bounds check on heap pages changed nothing. One flat array gained about 28% on one instrument, so the
  cost was the extra dependent load, but a flat array must be copied to grow.
- The state hash was suspected, and costs 2 to 4%.
- Four buckets an order instead of two gained 2 to 7% on one instrument and nothing certain on 2,400, for 8 more bytes.

## Where the target stands

At a load average near 3, the first version ran at 11.2 and 1.9 million actions/s, and exchange-core's book minutes later
at 4.9 and 1.26 (it had done 10 and 1.3 on a quiet machine). So one instrument was past twice the peer, and **2,400
instruments were at about 1.5 times, short of the target.** Neither 20 nor 2.6 million/s has been seen. The profile
there is cache misses that wait on each other: bucket, order, level. The untried next step is to touch the buckets and
orders of a whole batch of actions before matching it.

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
