# HTTP and WebSocket

The adapter turns JSON into calls on the gateway's core, on a thread of its own. Where no number is given below, the option was
rejected by reasoning and not built.

## Which session a request uses

An action needs a session, and a core lets a session log on only once. But HTTP requests come concurrently, at several gateways,
from a firm that may have other connections.

| option | verdict |
| --- | --- |
| A session for each request or connection | They would end each other, or scatter a firm's fills over numbers that it doesn't know. |
| A number for each gateway | The fills of an order would depend on where it happened to be sent. |
| One shared session for each firm and number, 65535 by default | Chosen. Gateways don't know of each other, so each holds the same name. |

An HTTP request and a WebSocket would still have ended each other's session at one gateway. Each has a core of its own, built
only while it is used. That costs the replicas a second stream of events when both are. Several readers for one session in the
core would have touched the binary path.

An ack names no request. The first version gave each ack to the oldest request that waited for its ID. If a repeat meant for a
later request came first, and the older one's lookup was then rejected by a lagging replica, the later one would wait for its time limit.
Now an ack answers all of them.

## Every action counts as a resubmission

Under overload a gateway rejects an unmarked action without looking its ID up. Someone who runs `curl` twice marks nothing, and
would get 429 for an order that has traded. So the mark is on unless the client says otherwise. The price is a lookup at the local
replica for each action that is shed.

## What is refused

The binary protocol's price 0 is a market order. In JSON a missing, null or misspelt price would have become one, so it must be
asked for by name, and any unknown field is an error. For the same reason a mass cancel names its scope.

## Depth and trades

Asking a replica for a snapshot at each request costs it the whole book every time. The gateway instead takes one snapshot
and follows the feed while there is demand. Trades are in no snapshot, so one reader for each shard starts 500,000 positions back.
One for each instrument would read the same history thousands of times.

The console shows both before sign-in, so they need no key. Strangers could then have filled the limit on unsent bytes, which at first
closed any connection with 16 KiB waiting, a firm's too. Now strangers go first, and have a rate of their own.

## Load through the same generator

A second generator for each protocol would repeat the pacing, retries, choice of gateway and record. A translating proxy would add
a hop to every figure. A `Dialect` instead replaces the client library's link, and turns its frames into the other protocol and
back, so the checker reads the record unchanged. HTTP has no report numbers, so its acks are recorded as repeats. The checker then
compares them with the reference book and the feed, but sees no maker's fills.

## Speed

The first version made a JSON generator and a Netty frame for each message. On a busy machine, 100,000 actions a second at one
gateway had a p50 of 23 ms, and used 5.9 µs of user time each. With generators reused, names encoded once and one buffer for a
turn's frames, it is 4.4 to 4.7 µs and the p50 under 5 ms, though on a quiet machine, so the two are not strictly comparable.

At 40,000 a second the WebSocket's typical p99 is 0.6 to 0.9 ms above the binary path's. HTTP misses the aim of 1 ms, at 1.2 to 2.1.
Over half of its thread's time at 30,000 a second is in the kernel, with a read and a write for each request, and the profile of the rest
is flat. The next step would be several threads for the sockets in front of one core.

The node's warm-up doesn't compile this code. That would lengthen every start, and would show the compiler more kinds of
client at the core's call sites, which the binary path would pay for on gateways that never serve HTTP.

## The first client

A gateway's first WebSocket answers took 2.2 s on crowded cores. With twelve nodes on two cores, 0.4 s went to loading classes before the
handshake's answer, and about 0.5 s to a new core's links. A small machine has no warm-up at all, so adding to that would have missed the case. One
client played against a server whose replicas never answer cut the handshake to 0.03 s, for about 0.5 s of processor time at the start.
Cores that are always connected would save the rest, but give each gateway four times the links, whose packets bound a venue's size. FIX got no rehearsal:
its Logon waits for the links anyway, and its first order then took under 0.1 s.

The 503 for a first depth request looked like the same delay, and was not. A new core checked every session's key again, and
ended the public view, which has none.

## Any ID of a chain

This was the design until 0.3.0, when [the primary took it over](order-names.md).

The venue names an order by its first ID. Following the chain in the primary would cost no round trip, but would add work to each cancel on every
interface, and the primary never sees a replace that a gateway rejected. So the gateway looks the ID up, with one `OrderSearch` for the web and FIX. It believes, in order:

1. Acks, and what a lookup finds.
2. A new in flight with that ID. Waiting for its ack would add a round trip to every amendment that is sent close behind its order. A [reduce](bugs/reduce-shed-behind-repeat.md) skips this step.
3. Only after the primary has missed the ID, an amendment that has had no ack. A rejected replace's ID may since have been used for another order. Over FIX, an invalid one [counts only for its connection](bugs/invalid-replace-misleads-cancel.md).

The second is a guess, since the new may be a repeat, and so is a miss, which may be stale or a deposed primary's. Such an attempt is flagged, and the primary rejects it if the ID has been
sequenced and isn't a recent new's. The gateway then looks a cancel up again, and passes any other's reject on. A check of the epoch or a read barrier would still miss a replace that comes through another gateway.

The books are asked first, since a lookup reads the ID's first action, and an old open order's is in the archive. The cancel can't just be sent
ahead of the answer: if it named a replace, its own ID would be spent on a refusal.

Without a primary, a cancel of an ID that the nearest replica lacks can't be sent on: it could name a replace that this replica has yet to see, and be told
"no open order" of a live one. At first it was rejected after 0.35 s, so as not to hold up the session's one queue. The audit rightly called that a breach of promise 5.
Now cancels wait beside that queue, each for its own lookup only, and for the core's 1.5 s. The session's orders wait behind them while there is a primary, and pass to be
rejected while there is none. A new primary gets [no orders from the port](bugs/known-29-cancels-not-always-first.md) until their lookups have had a round trip.

## Pages of fills

A page is a short-lived drop copy, so the replicas need no index by firm. The gateway keeps it for the next page only if it [ran out of time](bugs/large-sweep-stops-fill-pages.md). The cursor counts fills within a
position, because one sweep may have more than a page holds. The price is that a first page reads from the venue's beginning.

## The Python client

It uses the WebSocket for everything, because makers' fills come at once only there. `wsproto` speaks the protocol. `websockets` and `aiohttp` make
sending a coroutine that waits for room, whereas the client must refuse an order at once when its socket is backed up.
