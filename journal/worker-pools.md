# Worker pools

## The problem

A gateway had one thread for each protocol. With 10,000 binary sessions at 400,000 actions a second, the four near gateways' threads were full and half of a 32-core machine was idle:
the p99 was 9 s, and 28% were never acked. Half of each thread was the kernel, since a thin session costs a read and a write for each action. No tuning removes that.

A full thread also accepted only 16 connections in each 30 ms turn. When North died with 5,000 sessions, its clients needed 12 s to get into South, and cancel-on-disconnect took 130,000 orders.

## The design

[Architecture](../docs/architecture.md#cores) describes it. These options were weighed on paper, and only the chosen ones were built.

| question | options | why |
| --- | --- | --- |
| Who accepts? | Every worker, with `SO_REUSEPORT` or in rotation; **a listener with no sessions.** | A session needs one worker, so most connections would move after the logon anyway. A listener also keeps handshakes and bad keys away from acks. |
| What does the listener run? | A parser of first messages; **the same server as a worker.** | Every refusal is written once, and a pool of no workers is the old gateway. |
| What moves? | The parsed logon; **the channel, with its decoders and the message to read again.** | One class serves all four protocols. It also replaced the copying of early logons' frames. |
| What keeps to a worker over FIX and the web? | A session; **a firm.** | A request may name a failed request of any of the firm's connections, and those notes call into one core. Locks would have gone through the most delicate code. The price: one firm gets one thread, and few firms balance badly. |
| Fill one worker first, or spread? | Fill; **spread.** | Sessions log on before they trade. If the busiest come first, filling puts half of the load on one thread. |
| Move a busy session later? | **No.** | Its attempts and streams would have to move too. It gets a new worker after 10 s away. |

Cores used to be made at a port's first use, with waiting rooms for the first clients. Behind one uplink a core needs no sockets, so all are made at the start.

## Limits

Dividing each limit by the workers would have cut what one session may have. So threads count in one `SharedBudget`, and publish in steps of a thousandth of the limit, which keeps shared
memory off the order path. Queries, mass cancels, repeats and notes are still counted by each thread, [which crowds no firm out](bugs/limits-for-each-thread.md).

A logon loop is slowed before it is refused, since a script that opens a connection for each order must go on working.

A busy socket's allowance grows with the *quiet* sockets that a turn reads. Growing it with the turn's length would feed back: floods would lengthen the turns that raise their allowance.

## Measurements

A default `halyard up` on 32 vCPUs (AMD EPYC), at 400,000 actions a second from an outside open-loop client with six threads, with Zipf rates unless marked. Each row is **one run** of 4 to 6 s.
The host was oversubscribed, so *stolen* cores decide most rows, and they rank nothing safely. *Lag* is the p99 of the client's own sending and, as a bound, of its reading. It is part of the latency.

| sessions | links | workers | turn gap µs | p50 / p99 ms | rejected | gateways' cores | lag ms | stolen |
| --- | --- | --- | ---: | --- | --- | ---: | --- | ---: |
| 50 | own | none | 0 | 16 / 52 | 0 | 2.9 | 7 / 7 | 10.4 |
| 50 | own | 4, spinning | 0 | 22 / 59 | 0 | 5.4 | 12 / 10 | 10.6 |
| 50 | own | 4 | 0 | 16 / 47 | 0 | 5.9 | 7 / 7 | 9.3 |
| 50 | own | 4 | 200 | 14 / 44 | 0 | 6.4 | 5 / 5 | 9.1 |
| 50 | own | 2 | 100 | 10 / 23 | 0 | 5.5 | 4 / 4 | 8.4 |
| 50 | own | 6 | 300 | 11 / 28 | 0 | 8.1 | 4 / 4 | 6.1 |
| 50 | uplink | 4, spinning | 6 | 10 / 27 | 0 | 9.0 | 5 / 4 | 4.1 |
| 50 | uplink | 1, spinning | 0 | 9 / 29 | 0 | 6.2 | 4 / 4 | 5.5 |
| 10,000 | own | 4, spinning | 0 | 122 / 1,548 | 2.1% | 9.6 | 264 / 2,864 | 3.9 |
| 10,000 | own | 4 | 0 | 602 / 2,245 | 22% | 9.1 | 420 / 3,016 | 6.4 |
| 10,000 | own | 4 | 200 | 47 / 610 | 2.0% | 9.3 | 46 / 1,565 | 6.0 |
| 10,000 | own | 2 | 100 | 15 / 79 | 0.27% | 8.8 | 13 / 226 | 3.9 |
| 10,000 | own | 6 | 300 | 64 / 2,007 | 9.1% | 10.7 | 59 / 1,940 | 4.1 |
| 10,000 | uplink | 4 | 250 | 2,179 / 5,931 | 76% | 8.6 | 2,212 / 692 | 16.0 |
| 10,000 | uplink | 4 | 600 | 2,007 / 5,669 | 58% | 8.0 | 954 / 1,106 | 16.0 |
| 10,000 | uplink | 2 | 250 | 2,007 / 5,800 | 11%, and 59% unacked | 7.0 | 465 / 1,090 | 16.1 |
| 10,000 | uplink | 3 | 400 | 173 / 2,007 | 19% | 7.9 | 116 / 1,041 | 12.1 |
| 10,000, equal | uplink | 4 | 250 | 112 / 510 | 0.23% | 11.5 | 218 / 5,462 | 4.3 |
| 10,000, equal | uplink | 4 | 600 | 92 / 561 | 1.0% | 11.0 | 297 / 2,408 | 5.5 |
| 20,000 | uplink | 4 | 250 | 42 / 602 | 3.2% | 11.7 | 57 / 1,794 | 1.7 |
| 20,000 | uplink | 4 | 1,000 | 15 / 200 | 0.72% | 11.4 | 15 / 659 | 0.1 |

- **North killed with 10,000 sessions** (1.0 stolen): all traded after 989 ms and had their reports after 1,136, and no order was cancelled. Over the 8 s run 3.6% were rejected.
- **1.2 million a second from 10,000** (0.5 stolen): 988,000 a second were acked, 19% were rejected and nobody moved. The client's own lag was 1.2 s, so this doesn't show the 2 s answer.
- No run had a wrong answer. The three with 16 stolen cores ended, 1 s after the load, with actions unresolved.

## What it showed

- **A wrong guess: more workers are free.** Two with spaced turns beat four and six. The likely cause is that a sender pays for waking a sleeping thread, which is dear in a virtual machine,
  and the client's six threads were nearly full (5.4 cores) in the best runs.
- So a worker spaces its turns by its sessions, up to 1 ms. That figure rests on the last two rows, of which the better also had less steal and warmer code.
- An action costs the gateways about 28 µs with 20,000 sessions. A bare echo server on 16 threads took 21.5. In a profile at 30,000 a second, a worker spent 46% in system calls, mostly sending.
- The small first buffer of a quiet link and the read allowance were not timed by themselves.

## Open

- The aim of a p99 within twice that of 50 sessions (five times with 20,000) is not met. The table needs a quiet host, and a client with more threads.
- 50 sessions cost twice the cores that they did. Spinning the uplink and not the workers has not been tried.
- An idle worker wakes every 15 ms, for about 0.6% of a core on a busy machine. 

## On a quieter host

One run each, of 4 s after 4 of warm-up, with 0.3 to 1.6 cores stolen. Release 0.2.0 had 3.4 / 7.1 ms with 50 sessions in the same ten minutes.

| workers | 50 sessions: p50 / p99 ms | 10,000: p50 / p99 ms | client's send lag with 10,000, ms |
| --- | --- | --- | --- |
| 4, not spinning | 4.6 / 13.0 | 15 / 62 | 10.7 |
| 4, turns at least 200 µs apart | 4.8 / 14.1 | 11 / 75 | 13.5 |
| 2, spinning, 300 ns of gap a session | 4.5 / 13.3 | 10 / 42 | 9.4 |

None stands out, so the defaults stay. Seven cores were idle while the client's threads, little over half busy, sent 9 ms late. That points at where Linux wakes threads, and [plans of cores](gateway-cost.md) were tried next, with filling the workers in turn.
