# The gateway's layers

## The problem

Any part of the gateway could reach any other. `Session`, `Shard` and `GatewayCore` had public fields for everything, and nearly every class held one of the three.
So each fix added a field to `Session` and a test to the order path, and no package could be read or rewritten by itself.

Counting imports had shown cycles of 42 files in the core and 21 in FIX. That misses uses within a package. By `jdeps`, with nested classes counted as their file:

| | files in the largest cycle | in all cycles | afterwards |
| --- | ---: | ---: | ---: |
| core and binary port | 103 | 125 | 0 |
| FIX | 37 | 43 | 0 |
| web | 21 | 25 | 0 |
| adapter | 2 | 2 | 0 |

We had guessed that the web port was clean, since its packages look tidy.

## What a session is, below `session`

| option | judgement |
| --- | --- |
| An integer slot, with a table by slot in each package | The design's plan. Not built. Attempts, queries and replays outlive their connection, so each would need a check that its slot had not been given out again. A reference is that check for nothing. |
| A forwarding interface over the old `Session` | Not built. It ends the cycle on paper, and leaves all the state in one class. |
| **A small object that the lowest package owns** | `Caller` has the key, the rejects, and one word with a bit for each rare state. Each package adds its own part: `Asker`, `Recipient`, `Subscriber`, `Sender`. |

The bits are the states themselves, and no cache of them, so they can't go stale. A plain order tests the whole word once.

At first `Session` held its `Caller` (1d16287d). The order path then made it extend `Sender`, which extends `Caller`, because each further object is a cache miss with 10,000 sessions.

Three moves did the rest.

- **A part that two classes both needed became a third.** `Start`, `Attendance`, `LogHead`, FIX's `Invalid` and `Arrivals`.
- **A class went to the layer that it really used.** Subscriptions and trading status left `reports` and `queries` for `feed`. Barriers need a generation, so they are in `session`. The key lease is renewed by a query, so that half left `directory`.
- **A shard is replaced when it starts afresh,** so lower packages get a `ByShard` view of their own part, and never the array of shards.

FIX's `SessionContext` handed every part the server and the connection. It now has the thread, the sender and the logon. The sender is fixed, so a session that a reset has replaced can't write with its successor's numbers.

## The test

ArchUnit would have been a new dependency, and the JDK's `jdeps` gives every use between classes in a second. `GatewayLayersTest` has no list of exceptions.
While the packages were being rebuilt it left whole packages out. A list of files would have changed with every commit.

## Crowds that wait

Five lists were walked whole at every look, which came each millisecond: readers whose clients are behind, cursors in doubt, starts, barriers and claims of numbers.
With 5,000 sessions behind on two shards, a core asked for a client's backlog 10,000 times a millisecond (`WaitingCrowdTest`). A `Waitlist` now looks at 256 in rotation, which makes 512. We counted that, and did not time it.
The price is that one of 5,000 waits up to 20 ms to be noticed.

The first version put the readers that wait for the stream's filter into the rotation too. `SessionRecordsTest` failed: a crowd of 500 was let go in two parts, and its records took two messages.
Those wait for an event, so that event now wakes them, all together.

`Queries` still walks its list each millisecond. Its order decides who gets the next view, and it holds questions under way, not sessions.

## It made the gateway longer

The design expected the layout to save lines. It cost about 920.

| change | lines |
| --- | ---: |
| the core's packages | +760 |
| FIX's | +123 |
| the web port's, less six copies of one lookup | +75 |
| waitlists, and one constructor for what all clients' queries share | -19 |
| forwarding methods of `GatewayCore`, and dead code | -21 |

A class that is given what it needs has a longer constructor and more imports than one that is given everything. `Session` went from 551 lines to 397, with the plain path added.

There was little to delete. A search of the whole product's bytecode found about ten methods that nothing calls. A search for repeated lines found mostly lists of fields.

## What stayed

- **`GuardedClient`,** 336 lines that only forward and catch. Without it, a report that an adapter can't write would end every session of its core, and again at each replay.
  A `Proxy` would make garbage for each ack. A `try` at each call would be a dozen copies, and the next call would lack one.
- **`CoreFailures`,** which reads a stack trace to tell whether a failure cut the core short. Counting calls into the core would need a wrapper round each of its entry points, which is a longer forwarding layer than the 27 lines.
- **`feed` is no Maven module.** It lies between `reports` and `session`, so the core would have become three modules. The test gives the same guarantee.

## The packages

A package of `gateway` uses only those above it in this table.

| package | holds |
| --- | --- |
| `base` | Clocks, limits, meters, and `Caller`: a session's key, its rare states as bits of one word, and its rejects. |
| `uplink` | Sockets to the replicas, credit, and the choice of a primary. |
| `directory` | Keys, accounts and listings. |
| `queries` | Fresh reads, sessions' records and risk controls. |
| `reports` | Cursors, the live stream and replays. |
| `orders` | Attempts, the backlog and mass cancels. |
| `trades`, `feed` | Tickers and candles; public books and subscriptions. |
| `session` | Logon, generation and presence. It builds a `Session` and a `Shard` from the other packages' parts. |
| `pool`, `binary` | Which thread serves a connection; the binary protocol. |

Each answers through a listener that it declares, and a protocol implements them all as one `session/Client`.
FIX's packages are, in the same order, `wire`, `session`, `resume`, `reports`, `orders` and `server`.
