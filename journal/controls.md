# Safety controls

## The problem

A mass cancel may cover a million orders, yet no turn may come near the 120 ms after which a primary counts as lost. It must be
idempotent, survive a takeover halfway, keep each instrument's sequence gap-free, and reach clients that were written before it
existed. The ordinary order may pay a branch or two, and no memory. The options below were weighed on paper; only the chosen ones were built.

## Who expands a mass cancel

| option | why not |
| --- | --- |
| The matcher, all at once | One order filling 100,000 takes 25 ms, so a million cancels would cause a takeover. |
| The matcher, in journaled steps | All replicas must visit orders in one order. The order table's differs after a checkpoint is loaded, so it would have to walk the books, with a cursor that is checkpointed and that a replace can jump over. |
| The gateway, by a query and single cancels | Nothing is left to finish it if the gateway dies, and a resubmission would take later orders. |
| **The primary, one entry for each order** | Chosen. |

The primary may find orders in any order, because the journal records its choice. The matcher, the feed, the history and the checker
see ordinary cancels. The matched state holds only that a sweep is open, and each book's sequence number at its start, which is how a
new primary tells old orders from later ones. Entries are safe to repeat, so a new primary just starts again.

The price is a second round trip, during which covered orders can still trade, and a look at every order of the shard when no instrument is
named. An index by account and session would avoid that look, at two more list links in each 96-byte order and their cache misses on every new and cancel.

Counters cut that look short: one for each firm, and 16,384 that sessions share by a hash. A scan ends when it has met as many orders as they
show, which for an owner with none is at once. A counter for each account would miss the cache on every order, so an account is bounded by the
firms that have used accounts on both sides of it. What counters can't save is paced, by a cost for each step that is an estimate and not a
clock's reading, so that the simulator sees the same.

Sweeps of one firm share a scan, and up to 32 scans take turns. With a single scan, a small mass cancel would wait five seconds behind a million.
Disconnects and blocks are not paced, and the small ones of all firms [share a scan](bugs/disconnect-late-on-large-books.md).

## Its ID

A mass cancel of all instruments has no instrument to take a sequence number on, and a fifth kind of action would have reached every
parser of flows and every adapter. Instead it travels as a stand-in action whose instrument number no real one has. The queues, the
urgent lane, the in-flight table and the disk index then serve it unchanged. The index points at the sweep's *end*, so a repeat has the count.

The ID belongs to the scope and target. Were it the firm's alone, one ID used for two accounts would silently cancel nothing the second time.

## Telling the owner

A new kind of report would take a report number that an earlier client skips, and it would see a gap for ever. So the venue's cancel is an
`Ack`. Any client ID that the venue made up could be a client's own, and the order's own ID would settle a resubmission of its new. So it has none.

The earlier Java client drops a connection at an outcome that it doesn't know, and would meet it again at every resume. So gateways map new
codes to old ones by the logon's version.

## Cancel-on-disconnect

A dead gateway can't report a disconnect, and gateways don't know of each other. So the primary keeps the time, and gateways only say who is
present. A separate message to turn the option on could lose the race with the first order, or go to a primary that is then replaced. The grace
period therefore rides on each attempt, and the primary journals it just ahead of an order whenever it differs.

Only a new order turns it off. Otherwise a tool that logs on to read or cancel would disarm a session whose owner has just crashed.

## Settings

A halt refuses with a final outcome and not a retryable reject: clients retry those by themselves, and would flood the reopening with stale orders.
A rate limit is the opposite case, and is counted in the gateway, where a reject costs the shard nothing.

A band first checked only the price that an order named, and a market sell traded at 0.01 inside a band of 90 to 110. Now its far end is a market
order's limit. An offer that rests below a later band is harder. Passing over it would cross the book, trading at the band's end would break
"at the resting order's price", and cancelling it would let a mistyped band empty a book. So orders that would meet it are refused, which
loses nothing. The old meaning keeps the old tag, since a journal must replay as it did.

A block also cancels, since a blocked firm's resting orders would otherwise trade on.

Shards share nothing, so two listings of one symbol could succeed on two shards. The symbol's hash picks the shard, and one journal decides.

## The ordinary order

The commit that added the controls (`fa65473`) against its parent, on a quiet machine. The two builds took turns, twice, and each time the book's and the
gateway's benchmark ran side by side.

| benchmark | before | after |
| --- | --- | --- |
| `BookBenchmark one`, million actions/s, 6 runs | 15.3 to 17.0 | 15.3 to 16.8 |
| `BookBenchmark many`, the same | 4.0 to 6.7 | 3.3 to 6.1 |
| `GatewayBenchmark`, first shape, ns an action, 2 runs | 330, 351 | 331, 338 |

`many` is bound by memory and varies too much between runs to show a small change either way. Neither benchmark covers the sequencer, which gained two branches.

## Traps

- A resubmission that waits for its first attempt's batch is rejected as `EPOCH_ENDED` if the history then lacks the ID, and a sweep's ID is not there until its
  end. Repeats now wait for the sweep too.
- A gateway that has just started knows only the venue file. Calling an unknown instrument invalid would tell a client that a resubmitted order was never sequenced.
  It now rejects until a replica has told it the listings.
