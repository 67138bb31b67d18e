# What the firms' pages leave out

## The problem

The twelve pages for firms had 21,700 words. They were accurate, but a reader met rare cases before a first order, and the rules that all interfaces share
lay between the binary protocol's byte tables and the gateway's timers. Each earlier shortening had packed more facts into a sentence.

| option | verdict |
| --- | --- |
| Add a tutorial, and leave the rest | The reader's second page is as hard as before. |
| Write every fact out plainly | The pages grow, and most of what they gain is nothing that a client can act on. |
| **Keep what a firm can act on** | Taken: a [path to run](../docs/trading.md), [one page of shared rules](../docs/sessions.md), and tables at the end of each page. |

The details below are kept for whoever changes the code or traces an odd answer. They are not promises. The first two sections, and the searches for a start and for other symbols, are of 0.4.0:
[one holder](one-holder.md), [starts at a position](clocks.md) and [reports from the journal](reports-from-the-journal.md) have replaced them.

Running the examples showed that the old pages named the wrong HTTP routes as needing no key, and didn't say that a quote takes two sequence numbers.

## Two logons at one gateway

If both give `startedMicros`, the later program keeps the session, going by their generations where it can, unless it has been silent for 1.5 s. The other is refused as UNAVAILABLE,
and as SUPERSEDED once the holder has been heard from since. A connection that loses the session to an earlier program's generation gets UNAVAILABLE.

Otherwise the connection that was opened later keeps it. The loser gets only heartbeats until the newest is heard from again, and then SUPERSEDED.
If the newest ends or is silent for 1.5 s, or eight more logons come first, it gets UNAVAILABLE.

## Connections without generations

[Fences](fences.md) has the design. When a connection first acts on a shard, or acts again after another has:

| another connection's attempt | is |
| --- | --- |
| reached its gateway earlier | rejected with OVERLOAD, unless it has been sequenced |
| comes later, and that connection closes within 100 ms | never sequenced, since that is how held-up bytes arrive |
| comes later, and that connection stays open | sent on after 100 to 200 ms |

A gateway can't tell which connection is the older if the other first acts within about 100 ms of a logon. A reduce or mass cancel that would be rejected for that
waits for the connection's next frame, and goes on if the connection is still open 100 ms later. While a takeover completes, these rules can also hold up a connection that has a generation.

Held-up bytes escape in three cases: their close comes over 100 ms behind them, they follow a logon that was held with them, or they end a silence of under 0.35 s during a takeover.

## Which cursors are refused

| the cursor | answer |
| --- | --- |
| is of an earlier era, and all up to `seen` survived | The stream goes on. Position 0 always does. |
| is of an earlier era, and `seen` or that whole era was lost | Refused. |
| is of an earlier era, a disk is gone, and `seen` lies in a journal's end that no remaining folder shows to be final | Refused, since the lost disk may have had other actions there. A backup shows its end to be final, unless a release before 0.2.0 made it, or its replica's history was still short of that end after 2 s. |
| has a `seen` that the shard had not reached | Refused, once a second site has confirmed that. |
| has a `reportNumber` that the session had not reached, and would hide a report | Refused. |
| is of an era that none of the three replicas has, for 2 s while all serve | Refused. |
| is of a later era than a gateway that doesn't hear all three | UNAVAILABLE. |

A shard that was away at a logon [starts where it provably stood](session-records.md#from-now). That is early by a thousandth of the time until the shard is heard, beyond the first minute or two.

## FIX

The code calls a confirmed position a *mark*, and the answer to a TestRequest a *receipt*. [FIX](fix.md) has the design.

- Marks are in the session's record. Releases before 0.3.0 kept them as cancels on account 2147483647, which are still read. A `DISK_FULL` reject puts the next mark off to 30 s after the last.
- A ResendRequest for what a receipt has covered takes back all of its connection's receipts, until the next.
- Without NextExpectedMsgSeqNum, the replay waits for the client's next message, and a silent client gets a TestRequest after 5 s. If this gateway has logged the session out for asking too late,
  only a ResendRequest or a receipt starts the replay. Should the gateway's numbers still be too low, each attempt raises them.
- Every Logon has HistoryChanged until a receipt follows one. If the resumed shard answers only after the Logon, the session is logged out, to be told at the next.
- An order is late if its SendingTime, or a duplicate's OrigSendingTime, shows that it took a second longer than the connection's quickest message, or two with whole seconds.
  A SendingTime that stands still is ignored, after one reject if it is within two minutes of the time.
- A refused cancel or replace has its order's OrdStatus. Finding that may need the primary, so an invalid request can first get a retryable reject, and later requests may pass it.
  If the session has an open order with that ID under another account or symbol, the answer has that order's status.
- A gateway tracks one open order for each 4 KiB of heap, with its last four IDs, and a connection the last 1,024 quote sides that traded.

## The libraries

- Java leaves a gateway that owes an answer for 2 s, or 1.9 s if the connection has stalled. Before it moves to one that reaches more shards, it waits half a second in case of a takeover, but not with cancel-on-disconnect.
  While idle it checks its gateway once a second, or five times in a grace period.
- After a plain `connect()`, Java's listeners wait until the program first uses the client, or for half a second. Both libraries wait at most a second for a shard that the gateway has yet to hear.
- Python dials gateways 0.1 s apart, and takes the first to answer. It rejects calls while 4 MiB wait unsent.
  An ID that it has not seen among its last 32,768 counts as naming any order of its account and instrument.

## Feed nodes

With no subscriber, a node follows only the trades, for its candles. From its first subscriber, or a gateway's 16th, or any stream of a book, it loads every book and follows the whole feed.
It stops a minute after the last has gone.

## Ambiguous chains

A chain is ambiguous if one of its amendments has no ack, and the venue can't be sure which order you mean. The ID that you name has gone to another order, or the one that the chain began with was given to another request after it was named.
So is a chain that began with the ID of another session's action, a sharer's or a cancel, if your gateway had yet to hear of that when you named it, or a later connection has taken your session over.
So is one whose order was sent again on this connection after you had named it, if its first attempt was on an earlier connection, had a symbol or account that the gateway had yet to hear of, or lay behind more than 1,024 other orders with no ack.
If a connection logged on while shard 0 was away, so is a chain that began with an ID which its gateway had yet to hear of then. That needs a gateway that was cut off from your order's shard too, or an earlier connection that was still sending.
If you give your own `attempt_tag`, so is one that began with a `new` that has no ack yet, and 256 others behind it. So is one whose order has over eight unanswered attempts with different tags, unless the latest or one of the seven oldest is sequenced. Before feature level 9, only the latest counts.

## Inner limits

| what | limit |
| --- | --- |
| a firm's unanswered attempts on a shard | As many of a kind as are still free. Beyond that, a cancel for each, and 32 for each session. |
| mass cancels and queries on a shard, for each worker | 4,096 and 16,384 |
| outrunning a gateway over FIX, HTTP or WebSocket | 120 ms, and also 1,024 requests |
| a gateway's lag behind a shard, for new orders of sessions with over 32 unanswered | 360 ms |
| snapshots and lists being read on a shard | 32 |
| HTTP questions that wait for one book or one shard's trades | 256 on each thread, and 64 more for firms that have few |
| the HTTP port's unsent bytes and waiting requests | 128 MiB or a quarter of the heap. The firm with the most loses its largest connection. |
| sweeps | A quarter are kept for disconnects and blocks. Up to 30 disconnected sessions share one. |
| unanswered attempts on a shard | 262,144. An eighth are kept for cancels and reduces, and another for those and for lookups of resubmissions. |
| unanswered requests with an unknown instrument or account | 16,384 on a thread, and a quarter more for firms that have few |
| amendments with no ack whose IDs name an order | 131,072 for a core. Past that, a connection of a firm with over an equal share forgets its oldest, down to 16. |
| books loaded for depth | 4,096, with 1,000,000 orders. Past that, 429. |
| open orders in all unfinished HTTP answers | 200,000. Past that, 429 for firms with over an equal share. |
| a FIX connection's unfinished lists | 16. Past that, `OVERLOAD`. |
