# Seeing what each stage costs

## The problem

One round of fixes made the gateway up to 41% dearer and the matcher 22%, and nobody saw it: the bench gave only each process's cores, and a loop that polls looks full at any cost.
To learn where an ack's time went, we had to patch a trace in each time.

## Where the time goes

| option | verdict |
| --- | --- |
| Trace one action in 64 by the hash of its ID, and join the nodes' files | It alone shows which stage made a slow ack slow. But it hashes every action at seven places, and needs one clock and one file system. |
| Carry times in the messages | Events must be the same bytes on all replicas. |
| **Time batches, in a histogram for each loop** | A few clock reads a batch and nothing for an action, so it is always on. |

A batch already has the primary's stamp, so a later stage notes its age. Times are weighted by bytes, or a burst's few large batches would vanish among the small ones.
The primary's and the standby's sites are kept apart, because they know a batch final a millisecond apart and a median of both means nothing.
The stages' p99s don't add up to the ack's. The buckets first ended at 134 ms, which left an overloaded venue's rows blank.

## Busy or polling

Timing the turns would count a wait for a core as work. So a loop times its empty polls, and busy time is its CPU time less those. A poll may yield its core, so each counts as 5 µs at most. That cap is a guess.

The divisor is the gateways' own count of acks between two readings. We first took the load's count for the same seconds, which is wrong whenever a reading comes late.

## The rows

The first table gives each kind of thread's CPU time for one ack, added up over all three sites. The *hot* sequencer and matcher are the busiest primary's, divided by their own entries.
*Busy* leaves out polls that found nothing, while *user* and *kernel* include them. An action costs less as the rate rises, so compare costs at one rate.

The second table says where an ack's time goes, from the nodes' [metrics](../docs/monitoring.md#metrics):

| row | `stage` | from, to |
| --- | --- | --- |
| to sequencer | `to_sequencer` | A gateway takes an attempt, and the primary reads it. The quickest such trip is subtracted, and with it the link's delay. |
| own sync | `sync` | A batch joins a replica's journal, and that replica has synced it. |
| final, to matched | `match` | The sequencer hands a batch to the matcher, and hears that it is matched. |
| sequenced, to … | `stamp_to_final`, `stamp_to_matched`, `stamp_to_gateway` | The primary stamps a batch, and a site knows it final, has matched it, or has its events in a gateway's core. Between machines these are as exact as their clocks agree. |
