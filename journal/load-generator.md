# Keeping the load generator out of the latency

Latency counts from a row's scheduled time, so every delay in the generator would be blamed on the venue. The report therefore has
`send_lag_ms`, and the generator was first run against stand-in gateways that ack at once.

All figures are single runs on a 32-core virtual machine that was busy with other work (load average 30 to 40).

## A cold JVM

| start, at 400,000/s for 5 s | send lag p99 | latency p99 of the first 300 ms |
| --- | --- | --- |
| cold | 423 ms | 498 ms |
| after two rehearsals of 0.8 s against a stand-in in the process | 5.0 ms | 8.0 ms |

Warming up against the venue would have warmed the venue too, and hidden how a newly started one behaves. So the rehearsal has its
own stand-in, which also sends rejects and fills and drops a connection, because a takeover takes those paths.

We guessed that flows under 50,000 rows needed no rehearsal. A flow of two rows then left 27 and 33 ms late. Short flows now get
a rehearsal of 50 ms.

## Threads

Senders do nothing but submit and read answers. Reading the flow and keeping histograms each have a thread, behind ring buffers.

| CPU for each row | at 400,000/s | at 2,000,000/s |
| --- | --- | --- |
| six senders together | 11.4 µs | 3.0 µs |
| reading the flow | 266 ns | 435 ns |
| figures | 141 ns | 97 ns |

A sender's cost falls with the rate, presumably because more rows share each system call. We have not tried pacing in coarser
steps to save CPU at 400,000/s, nor several threads for the flow.

One earlier run at 2,000,000/s fell a second behind, while it got only 4 cores' worth of time. The later one held the rate with 7.

## Giving up a row in doubt

A resubmission can get `OVERLOAD` without a lookup, so that reject doesn't show that the first attempt was never sequenced.

| option | verdict |
| --- | --- |
| Ask for the order's status | It knows only the IDs of new orders, and not those of replaces. |
| Send a cancel under the same ID | Certain, but it adds actions to the flow. |
| **Read the session's reports past the row's last chance** | Chosen (`load/Doubts`). One status query for a session and shard gives the position to wait for, whatever the number of rows. |
