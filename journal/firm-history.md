# A firm's own history

## The problem

In the trial of 0.4.0, a consumer who joined late had to start at the venue's first event. Only FIX had a live stream of a whole firm, and 42 of 50 customers who asked for their fills at once got a 429.

## The grid

| against | a start at `now` or a time | a firm's stream | the loader |
| --- | --- | --- | --- |
| a takeover | The same time finds the same event. With no primary, the answer is 503. | It goes on, with no gap and nothing twice. | It moves to another site. |
| a restart | The time is found in the files, and in the archive. | The cursor resumes at a new gateway. | Killed between its rows and their cursor, it has each once. |
| a cut | The start is in the present era, so it is told of no cut. | An earlier cursor is refused, with one that works. | All tables go back, and the IDs are free again. |
| a bust | A bust of a trade from before the start comes. | It has only the firm's side. | A negative fill, on the bust's day. |
| an auction | Orders from before the start have their trades. | The seller doesn't see the buyer's `uncross`. | Both orders move, and neither is a taker. |
| a delisting | A delisted instrument's past is found. | Its cancels come, under its symbol. | Its orders end, and its positions stay. |
| a slow reader | Searches are few at a time, and free their places. | It keeps its stream until its own firm needs the place. | A slow database only delays it. |
| a revoked key | 401. | `close`, with `bad_key`. | It exits, and another key goes on from its cursor. |
| TLS | The loader starts at a time over TLS. | It reads this stream over TLS. | It sends no key in the clear. |

The first two columns are in the web module's `FirmHistoryTest`, `AfterResumeTest`, `SlowClearingTest`, `LostArchiveTest` and `FaultsTest`, and in `LogReadTest`. The third is in `test_loader.py`. Its kills, its move and all of TLS are in the cluster test that CI had already.

## Decisions

- **A start is turned into a cursor first.** All that follows is the old code, so cuts, takeovers and pacing have no new case.
- **The replica finds the time.** Each block has its stamp in its header, so it bisects the files by their first blocks and walks one. Nothing is stored or indexed for it. A gateway could bisect by position with no new message,
  but each of its first 20 or so probes would walk half a file (calculated, not built).
- **A time is a crossing.** Stamps fall when a clock is corrected, or when a takeover changes clocks. The first event at or after a time would need a running maximum in every block, which old history lacks.
  And one stamp that was a year fast would then send every search of that year back to it.
- **A fresh position comes first,** and a replica that lacks it fails the search. Otherwise one that lags would take its own end for the place.
- **The firm's stream is the clearing stream under the firm's topic.** Replicas send only the groups that concern it. A scan finds its readers by firm, and an order core's scan, which has none, makes one test for each event, as before.
  Counterparties are left out in the one method that writes a side.
- **Only the loader answers customers.** A gateway has no index by account and day, and one would cost every order.
- **Orders are folded in Python, once.** An order that is placed and ended within a transaction is one row. A cut runs the standing events of the orders that it touched through the same fold.
- **Filled quantities are sums of fills.** A bust lowers them, and has no order event.
- **The example that loaded only trades is gone.** The loader does that with `--only-trades`.

## One cursor, and no lock

A session's lock kept two loaders apart until a pooler [lent that session to both](bugs/pooled-loaders-double-positions.md).

| option | why not, or why |
| --- | --- |
| Refuse poolers. | A loader can't tell one reliably, and safety would still rest on a lock. |
| A lease in the `loader` row. | It writes in a quiet market, and every restart waits for it to run out. |
| **Compare the cursor in each transaction.** | The loser rolls back, and waits until the cursor has stood for 2 s. In a quiet market both read, and the next commit picks one. |

A dead machine can still hold the cursor's row. Behind a pooler no TCP limit frees it, but the server's limit on an idle transaction does, in 7 s. That limit doesn't run inside a `COPY`.
So only `order_events`, which locks nothing, is copied, and before the cursor moves. The other rows go as JSON inside a statement of one message, which also ends the temporary tables that held back freezing.

## Checks

A cluster of two shards took 6 s each of `stops-and-icebergs`, `market-makers`, `mass-quotes` and `institutions`. For four firms, the loader's open orders and fills equalled `GET /v1/orders` and `GET /v1/fills`.
Then came a bust, West was isolated, the others traded on and were destroyed, and `halyard recover` went on from West. A firm's loader voided 120 fills and a clearing loader 888, and their tables again equalled the venue's answers.

## Times

Each is one run, on four cores of a host that was busy with other work. PostgreSQL 15 had its default settings.

| what | target | result |
| --- | --- | --- |
| Finding a time among 30 million actions in files of 64 MB, in the history alone: 8 on the fast disk, 12 in an archive on the same disk | 1 s | 2 to 26 ms, and 14 to 346 ms |
| Loading those flows' 574,000 events from a gateway, with the cluster on the same cores: into an empty database | 50,000/s | 53,700/s |
| The same into the database below, with the host twice as busy. Reading the stream alone took 1.7 times as long. | 50,000/s | **36,200/s** |
| An account's fills, orders and statement for a day, among 10 million fills and 10 million orders: p50, p99 | 50 ms | 2.6 ms, 4.5 ms |
| The same for 50 customers who ask without a pause, 1,120 times a second in all | 50 ms | 39 ms, **105 ms** |

The last two are from `clients/python/tests/query_times.py`. Before the tables had been vacuumed, they were 3.7 and 6.5 ms, and 50 and 162 ms. The 50 customers wait for the four cores, and the statement is 60% of their work.

A year has 600,000 files, and adds about 16 reads to a search (calculated). The loader's own process took 13 to 18 µs for each event, so it can't get much faster without a process for each shard.
