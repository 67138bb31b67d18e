# Open: an outside client counted wrong answers in one overloaded run

**Found by** a benchmark of ae03231c: 50 sessions of protocol 3 at 1.2 million actions a second, on a host that took 8 of the cores away.

**How it showed.** 38% of the actions were rejected, and the client counted 75,868 wrong answers. No connection broke, and every action had an answer. Eleven other overloaded runs counted none.
Only the total was kept. It adds up gaps in reports, second outcomes, acks after rejects, stray answers, and lots that were reported to one side only.

**Cause.** Unknown. These could give such a count:

| guess | evidence |
| --- | --- |
| [`Unknown` after an `Ack`](unknown-after-ack.md) | It was real, needs a full gateway, and is fixed. It was never seen on real processes. |
| The client stopped before its last makers' fills had come. | It waited at most 3 s after its load. Not shown. |
| The books held an earlier run's orders. | The client reuses its session numbers, so it is rightly told of their fills, and counts each as stray. A model tester got 32,279 and 105,741 that way, and none on cleared books. Whether that run's books were empty was not recorded. |
| A false reject at an epoch's start | Reading the router and the shared stream found none. |
| [A false reject in the FIX port](fix-rejects-sequenced-request.md) | It was real, but this client spoke the binary protocol. |

**Tried.** Seven runs on a small, starved cluster, at 300,000 and 900,000 a second, most with changes of primary. One counted stray answers, but the first of them named the previous run's orders, after `end-of-day` had failed. The others counted none.
Six more, of 50 sessions at 150,000 to 900,000 a second on four cores, had 55 to 87% rejected. Each drained, so all of the client's checks applied to its 5.7 million acks in all, and none was wrong.
Nor did `check` find anything in a whole record of 3.6 million rows, offered at 1.2 million a second on a starved machine, with 13% rejected.
So the likeliest cause is the client's own count, but that run's output is gone.

**Test.** None.
