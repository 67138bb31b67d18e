# Orders that come late

Pipelined HTTP orders were sequenced up to 6.9 s after they were written: the gateway had paused its reading, and counted an order's age
from the read. A frozen gateway did the same on every interface.

Each order now has one expiry time, which the gateway checks, and the primary checks on arrival and in its queue.

| source of the time | covers | why not alone |
| --- | --- | --- |
| the client's deadline, in the gateway's clock | the whole way | only clients of binary version 3 give one |
| when the socket was last found empty (`runtime/InputClock`) | the gateway's socket, buffers and accept queue | it is only a bound, and can't see a slow network |
| the client's wall clock, such as FIX's SendingTime | the whole way | used [only against the same connection's earlier times](bugs/known-26-late-order.md), since a wrong clock would reject every order, or none |
| the kernel's receive timestamps | the gateway's socket | not used: Netty doesn't give them for TCP |

A socket counts as empty when a poll has passed it over, or a turn read under 32 KiB. An empty socket after a larger read proves
little, since the sender may have been waiting for a window. The price is that a connection that stays behind for a second gets
rejects, even if each of its orders is younger.

The audit, on crowded cores, saw HTTP orders on new connections enter 2.4 s late. Netty's epoll transport accepted one connection a turn,
so a long accept queue looked like an empty one. A listener now accepts until none is left, or 16 are in.

The primary turns the gateway's clock into its own by the quickest trip so far. Measured on orders alone, a link's first order was its
own measure and could never be late, so pings carry the clock too.

## A FIX order from before a logon

It was answered "not sequenced" once a lookup had missed, and then arrived over the old connection 0.8 s later and rested. To make that
answer true, a logon would have to fence the session's connections at other gateways, through every shard's journal, and reserving the
ID would forbid the client's retry. So the answer is `IN_DOUBT`, which clients must handle anyway.
