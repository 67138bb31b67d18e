# Which order an ID names

This was the design of 0.3.0 and 0.4.0. [Roots](chain-roots.md) have replaced it.

The books know an order by the ID of its new. A FIX, HTTP or WebSocket client may name it by any ID of its chain, even that of a request which was rejected or
unreadable, and which no primary ever saw. A failed request's ID is also free for another order.

## The problem

Until 0.3.0 [the gateway walked the chain](http.md#any-id-of-a-chain), with a round trip for each link, while later requests changed what the IDs meant.
That made 33 [bugs](bugs/README.md), 12 of them by a fix for another. The last one cancelled a wrong order and could not be fixed there. The waits also gave FIX and the web
queues and time limits of their own.

## The design

The gateway notes each request as it is read, and binds its reference to the note that the ID has then (`names/Notebook`). An amendment leaves at once with a list:
the ID that it gave, then the one which that request named, back to one that had an ack. The primary resolves the list in the step that sequences it (`NameResolver`), and journals the
first ID. So no format changed, and older chains are read from the events that they always had.

| rule | where |
| --- | --- |
| The first name that was sequenced before it was named decides, or else the last. | primary |
| An estimate of that time counts only if no name leads to another order. Otherwise it needs proof. | primary |
| A name that was sequenced later must lead to the same order. Otherwise the answer is `Invalid`, and nothing is touched. | primary |
| A journaled amendment that met no order leads on only to a new, or to an amendment from before it. If that new came later, and has the ID of a link in the list, the answer is `Invalid`. | primary |
| A request that gives an ID to another order waits for the answers of earlier requests that have or name that ID. | gateway |
| When a failed request names an unacked amendment or an unheard ID, that ID is looked up once at a fresh position. A miss leaves it out of all later lists. An invalid request is answered only then. | gateway |
| A late copy that met no order is passed over if it names a later link of the chain. So a list also tells of 8 IDs that it leaves out, from feature level 7. | both |
| A list has 8 names. A cancel or reduce with more waits for acks or lookups to shorten it. | gateway |

A text replace or reduce keeps its first ID beside its own in the sequencer's ring, so a pipeline needs no matcher. Anything else is one question to the matcher, as an old binary cancel is.

## What was tried

| option | result |
| --- | --- |
| Add the fresh lookup to the gateway's search. | Not built. It would end the one open bug, and keep every race. |
| The first sequenced name wins. | That is the open bug. |
| Send only the named ID and the chain's root. | On paper it cancels Z where an invalid replace has live A's ID and names Z. |
| Stop a list at a name that is ahead on the same link, and resend a cancel whose list fell short. | Not built. Cutting every list at 8 needs no knowledge of links, and no resend. |
| Rely on the gateway's wait alone against a reuse. | It can't hold back another port while a cancel waits for a primary. So names got limits. |
| A time of day as the limit, for the first and last name only. | Built. 17 of 400 simulated runs called a sound chain ambiguous, most where the primary's clock was ahead. Each name now has a position too, and is late only if both say so. |
| Trust any ack of an ID that was under way. | Built, and wrong: the ack may be the repeat of another port's request. The simulator led a cancel to that one's order. |
| Follow a refused amendment to whatever later took the ID that it named, as before. | We expected this to be a corner, and 183 of 400 runs had a client name an ID at one port while it was on its way through another. Nobody can tell that from a reuse, so it is `Invalid`. |

In the simulator, the old search reached a wrong order in 8 of 400 runs.

## What it costs

- A text replace or reduce takes one more place in the ring. A binary attempt pays for a few tests of a null. Neither has been timed.
- An amendment that goes to a primary which has just gone silent is in doubt, as a binary one is. It used to wait in the gateway, and get a reject.
- A gateway that lags may answer `Invalid` for a sound chain with a failed request in it, if that was named [within milliseconds of its use](bugs/chain-invalid-after-takeover.md).
- The first version followed a later reuse if the gateway's clock was ahead, or deep in a pipeline. Holding dates to the replicas' times of day left two narrow cases, so [no time of day counts any more](bugs/rival-takes-id-in-flight.md).
