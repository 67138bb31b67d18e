# Queries that reflect every ack

A replica used to answer a query from whatever it had matched. West, 35 ms behind, called an order `unknown` that North had
just acked. A North that had been cut off for 30 s called a cancelled order `open`, and served its old depth. The simulator missed
both, because it compared each answer only with the position that the answer itself stated.

| option | a query waits, in North or South / in West | why not |
| --- | --- | --- |
| A lease for the primary | 0 to 2 ms / 70 ms | Safety would depend on a clock. |
| The primary's final position, once a backup confirms its epoch | 2 to 4 ms / 72 ms | Wrong here: a backup learns that an entry is final, and its gateway acks it, before the primary does. With the primary's journal end it is right, but it needs a primary in reach. |
| An entry in the journal for each query | an ack's time | Reads would cost syncs and disk, and stop when the disk is full. |
| The client sends the position of its last ack | 0 / up to 35 ms | It misses what a firm's other connections were acked, and FIX has no field for it. |
| **The further end of any two sound journals** | 2 ms / 70 ms | Chosen. |

The times follow from the links' delays.

Whatever was acked is in two sound journals, and stays there, so one of any two holds it. A replica raises a number in its
status, and takes the journal end from any peer's status that echoes the number. It answers once it has matched the further of that
end and its own (`replication/ReadBarrier`, `engine/FreshPositions`). No epoch, primary or clock comes into it, and all the queries of a
turn share one status. A recovering peer doesn't count, since its disk may have lost what it once confirmed.

The end may include a deposed primary's tail, which never becomes final. So the barrier is read again from each later status, and the
lowest offset counts.

The gateway asks for the position first and for the orders afterwards (`gateway/core/FreshQuery`). That costs one more round trip inside the site.
In return, depth and trades use the same barrier, though the gateway makes them from the feed; a list of open orders asks all shards at
once; and no view is held open while West waits. Rejecting depth merely while no primary is in reach would have been a second
mechanism, and wrong until a timeout ran out.

Streams don't wait. They are never current, and their heartbeats say whether each shard is in reach.

A feed's snapshot waits, since a reader may [take it for the present book](bugs/known-09-stale-snapshot.md). So a cut-off site starts a feed only from a cursor. Depth, which is
a snapshot with no stream after it, waits too.
