# FIX, WebSocket and HTTP under a crowd

## The problem

The aim was 200,000 actions a second from 2,000 sessions over FIX or WebSocket, and 50,000 over HTTP, with a p99 under 15 ms, on a default local cluster that has just started.
In 0.2.0 a cold FIX port rejected 39% of 100,000 a second, and a cold WebSocket port 16%. **The aim was not met here.** FIX [came near it later](fix-cost.md).

## Warm-up

| option | verdict |
| --- | --- |
| Run the load generator's dialects in the gateway. | They are in `lab`, and decode every answer, which is more code to compile. |
| Rounds of their own for each port. | Each would add its time to the start. |
| **Send a part of the binary rounds' flow as text.** | Chosen. A script only writes, and its answers are counted. The start takes no longer, since it already ran to its limit of 12 s. |

An account keeps to one port, or nearly every amendment would be of an order that its port had never seen. A text client keeps 64 requests unanswered at most, since cold code under a flood runs only its rejects.
In the runs below, the six gateways' compilers together used under 0.1 core in a text load's first seconds.

The load generator had the same fault: it rehearsed only the binary protocol. It now plays its dialect against the same kind of scratch venue.

## Work for each session

None of these has been timed alone. The shares are of a profile on a busy machine.

| was | is |
| --- | --- |
| A FIX session had ten ticks a second, each with garbage for every shard. | A quiet one has one when a heartbeat is due, or after 5 s. |
| So had an HTTP session, with a walk of its requests. | It has one after 10 s without use, or while an ack awaits its fills. |
| All web connections were swept, and the silent ones pinged, in one turn twice a second. | Each has its own time, and an idle HTTP connection none until its limit. |
| A WebSocket's heartbeat was a write of its own. | It goes with an ack if there is one. An idle one still gets ten a second, as released clients need. |
| Each FIX session had a Philadelphia connection, with two direct buffers and a calendar. | A thread has one. Sending fell from 7.8% of a worker to 6.2%. |
| Each new SendingTime was parsed whole: 5.3% of a worker. With thin sessions that is every message. | Only its seconds are, within a minute. |
| A FIX mark's event went to every worker of every gateway. | It goes to none. |

The last was not foreseen. Under FIX, the three idle pools took 2.5 to 2.9 cores, and under the other protocols 0.6 to 0.9. They now take 0.6 under FIX too.

Two things were left. An entry holds about eight marks, but a worker seldom has more than one ready. Holding them for 0.1 s would fill entries, and would also widen the time in which a false receipt can't be taken back.
A logon still reads the session's open orders from each shard, eight sessions of a firm at a time.

## Measured

At 3717fe75, on 32 vCPUs: `halyard up`, and at once `halyard load --via V --profile spike --rate R --sessions N --seconds 14 --threads 10 --patience 4`. One run each, and two of the first.
The host was busy: it stole 0.3 to 5 cores, and even the binary control missed 15 ms.

| load | sessions | rejected | p50, p99 ms | generator's lag, p99 ms | cores: workers, generator |
| --- | ---: | ---: | --- | ---: | --- |
| FIX, 200,000/s | 1,992 | 0.6%, 0.6% | 427, 1,810 and 1,537, 4,788 | 1,712 and 4,727 | 8.2, 5.1 |
| WebSocket, 200,000/s | 1,992 | 0.3% | 2,800, 8,897 | 8,856 | 7.0, 6.6 |
| HTTP, 50,000/s | 192 | 0 | 12.6, 159; 16 to 85 in each second after the first | 45 | 7.0, 4.5 |
| binary, 200,000/s | 1,992 | 0 | 12.5, 42 | 16 | 8.3, 5.3 |
| FIX, 100,000/s, until North was killed | 1,992 | 0 | p99 77 to 440 in each second | | 7.2, 3.9 |

At 200,000 the generator fell behind: it sent 149,000 and 178,000 a second over FIX, and 122,000 over WebSocket. So those latencies are mostly its own. Its ten threads were only half busy.
The profiles of both sides are flat, with hash maps' cache misses the largest part, at 4 to 8%.

When North was killed, its 664 sessions moved. The rejects, 37,140 in all, ended within 4 s, and North's slowest row took 2.7 s.

A second set, at a94ed817, has the change to marks, and counts how long the generator's threads were ready but had no core. The host stole up to 6.5 cores.

| load | threads | rejected | p50, p99 ms | lag, p99 ms | cores: workers, generator running, generator waiting, idle |
| --- | ---: | ---: | --- | ---: | --- |
| FIX, 200,000/s | 16 | | not done within its 90 s | | 9.3, 5.4, 10.3, 4.7 |
| WebSocket, 200,000/s | 16 | 0.7% | 2,714, 9,495 | 9,429 | 5.7, 6.1, 6.9, 7.8 |
| FIX, 50,000/s | 10 | 0 | 14.8, 87 | 26 | 6.9, 3.9, 4.2, 8.7 |
| HTTP, 50,000/s | 10 | 3 rows | 10.1, 288; 12 to 38 from the fifth second | 67 | 6.5, 4.3, 4.0, 8.6 |

So more threads don't help, as we had guessed they would. **They wait for a core as long as they run, while a quarter of the machine is idle.** And the workers take 7 cores at 50,000 a second and
only 8 or 9 at three times that, so most of their cost is in waking, and not in the requests. Where threads are placed, and how often they wake, is the next thing to try.
