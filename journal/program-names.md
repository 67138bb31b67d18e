# An action bears a name until the journal vouches for it

## The problem

[Two programs could take one ack for their own](bugs/attempt-tags-collide.md), if both gave one ID the same 29-bit tag. That needs both to run at once, in one of two ways.
Sharers start without asking anyone, so nothing can hand them distinct tags. And a displaced program knows where its own actions begin, but not where its successor's do.
A plain order of a program that has its session to itself was not to grow.

## Options

| option | result |
| --- | --- |
| 62 random bits in every tag. | The simplest, and it would delete the rules about positions. But it adds 4 bytes to every request, ack, entry and event. Not built. |
| Derive a tag's upper bits from the rank. | Neighbours never collide, but ranks 2^k apart do, and listeners use ranks up. It shrinks the count that [chains](chain-roots.md) compare, and no older client would follow it. Not built. |
| A second, wide form of the tag for sharers. | It needs a second `Submit`, `MassQuote` and `Ack`, and leaves the displaced program. Not built. |
| Believe every ack only behind a later barrier. | A second round trip for every order. |
| Know a connection to hold a shard when the stream shows its generation. | If the gateway missed that one event, it would call every order a repeat. Waiting for an action of its own fails safe: it only keeps the name on. |
| **A name in the logon, which the gateway adds where it is needed.** | Chosen. No request or ack grows. |

## The design

A program draws a name of 62 bits, or its gateway draws one for the connection. The gateway puts it in each action, in 8 bytes, until the live stream shows one of them as the holder's on that shard. So a sharer's and HTTP's always have it, and a holder's only for its first round trip.

From then on an unnamed action that is not shared is this program's, until a successor comes. The history used to blank every session value. It now keeps the one that says a program has taken a session, and a gateway that reads it closes earlier programs' connections at once, inside the block.
A replica's repeat can be ahead of the stream, so it names the holder too.

So a gateway knows exactly which of its attempts made an event, for every interface and for older clients. A library needs the tag only for a call in doubt. If that action has a name, the ack says whether it is the program's own.
If not, the library waits for a barrier on its present connection, since a successor may have come while it had none. The barrier passes only if the live stream has covered the session since.

## What it costs

- 8 bytes for each action of a sharer or over HTTP, and for a connection's first ones on each shard. A plain order pays a test of a bit and a comparison. That was not timed by itself.
- After a move, the ack of an unnamed call in doubt waits for the barrier, and so for a primary. On a halted shard the call ends as unknown, where it used to get its ack. Passing successions to replays as well would spare that wait, but not for a cancel's repeat. Not built.
- The libraries no longer send a barrier ahead of a resubmission, nor Python ahead of its first action on each shard.

## Wrong guesses

- That the gateway's stream already showed generations. Only the primary told of them, over a link that a cut can take away while the events still come from the gateway's own site.
- That closing a connection in the next turn was soon enough. The successor's first ack is the very next event.
- That the ack's old flag, `shared`, was enough for cancels. A displaced program's own late cancel has it too, and was called a repeat. That now waits for a barrier, and so ends as unknown.
