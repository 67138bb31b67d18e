# The tail of a crowd

## The problem

With 10,000 binary sessions at 400,000 actions a second, the p99 was 41 to 81 ms with Zipf rates, and 196 with equal ones. The aim was about 12. At 1.2 million a second, 50 sessions had up to 29% rejected,
and FIX at 200,000 had a p99 of seconds. [The last attempt](gateway-cost.md) had not found why.

All figures are from a default local cluster on 32 vCPUs, and an outside open-loop client with six threads. Times are in ms. *Sliced* means that one run changed variant every 750 ms,
and a cell is the median of 6 to 18 quarter seconds. Those p99s range over a factor of three or more, so only differences that repeated count.

## Where the time goes

| cause | how we knew |
| --- | --- |
| **The client's threads are full.** | They didn't reach the end of their ready sockets for 0.6 s at a time, or for seconds at equal rates. Against a bare echo server with heartbeats, on a calm host, they took 5.7 of their 6 cores, and the p99 was **8.5 with Zipf rates and 122 with equal ones** (one run of 3 s each). |
| **Threads wait for a core,** with 23 to 25 of 32 busy. | By `schedstat`, sequencers and matchers waited 0.9 times as long as they ran, workers 0.67 times and the client 0.24. In a trace at equal rates, two thirds of the client's wait followed its preemption and ended behind a gateway's worker. About five cores were idle meanwhile. |
| **A collection could stop a whole gateway for 600 ms.** | [Its own page](bugs/collector-stalls-gateway.md). |

A worker's profile is flat: 58% kernel, 27% our code and 13% Netty, with no method over 3.4%. A quarter of all segments carry no data.

## Each change

**Gaps go by the whole pool.** A worker's gap between turns is 80 µs times the square root of the pool's sessions for each worker, up to 2 ms. The worker that runs the uplink has a quarter of that.
Before, one with a hundred sessions rested 0.1 ms, and the uplink's never did. A socket that had more than its allowance now ends the rest.

| sliced, p50 / p99 | old gaps | new gaps |
| --- | --- | --- |
| 10,000 sessions, Zipf, 1.7 cores stolen | 8.9 / 39 | 10.1 / 27 |
| the same beside other work | 11.7 / 89 | 21.5 / 104 |
| 10,000, equal, a calm host | 22 / 92 | 18 / 94 |
| 500, Zipf, nodes confined | 5.3 / 14.8 | 5.2 / 13.9 |

So by itself it **gains no latency that we could show**. It is kept for the gateways' cores. With Zipf rates they were 9.0 to 9.1 in runs with mostly the new gaps, and 10.0 to 10.7 with the old. At equal rates they were 11.2 against 10.8.

**A crowd's threads keep to the last half of the cores,** in a local cluster on 24 cores or more, while their gap is at least 250 µs. This gain exists only because all nodes and the client share a machine.

| sliced, p50 / p99 | Zipf | Zipf, another run | equal |
| --- | --- | --- | --- |
| no plan | 10.1 / 27 | 8.5 / 36 | 18 / 94 |
| all nodes off the first 7 cores | 9.4 / 21 | | 19 / 56 |
| all off the first 6, and workers in the last half | 8.4 / 23 | 8.5 / 25 | 13 / 59 |
| the same for gateways only | | 11.6 / 56 | |
| workers in the last half, but not the uplink's | 9.9 / 26 | | |
| **all of the binary workers in the last half** | | 7.8 / 21 | |

The third row was built first (7fe2315f). At 1.2 million a second its sequencers waited for a core a quarter to half of the time, on a machine that had other work too. The last row changes nothing for few sessions, and rests on that one run.

## Wrong guesses

| guess | result |
| --- | --- |
| Pin each worker to a core, or two to one. | A p99 of 81 to 103, against 35. |
| Give the client six cores of its own. | 32 against 35. |
| Give workers an ordinary time slice, so that they preempt nobody. | 38 against 35. |
| Shorter gaps, of 0.4 ms. | 28 / 95 against 18 / 62, with 5 cores stolen. |
| Gaps of 0.2 ms for sequencers and matchers too; longer polling. | 21 / 91 and 25 / 68 in that run. |
| **At 1.2 million a second, spread the 50 sessions,** since the first worker is 97% busy. | Spread, gateways took 11.2 cores and 13% was rejected. Together they took 5.2, with a p99 of 34 and no reject. The spread run came first, on a cold venue, so this shows only that spreading is no cure. |

Rejects at that rate also came in half seconds whose p99 was 18. A full gateway sheds only after 120 ms, so these were for want of the [hot shard's](hot-shard.md) credit. So we did not build the moving of live sessions.
The first worker has little to spare there all the same: by the client's count of reads, its turns take about 1 ms.

## FIX

One run of 200,000 a second from 1,992 sessions on a cold venue and a calm host, with the new gaps and all nodes off the first 7 cores, but before the collector's stall was fixed:
the p99 was 0.6 to 2 s in each of the first four seconds, and 31 to 103 ms in each of the other six. 2% was rejected, and 1,266 rows [ended unresolved](bugs/fix-load-leaves-rows-unresolved.md). The run to compare it with lost about 4 cores to the host, and says nothing.

## A site's loss

With North killed under 10,000 sessions, on a calm host and before these changes, 0.52% of a 6 s run was rejected. All of it fell within five quarter seconds, and the last of them had 167 rejects.
All traded again after 688 ms and had their reports after 826, and no order was cancelled. The earlier figure of 2.2% also counted the first second.

## On the new gateway

All of the above is from before [the gateway's cores](gateway-cores.md). Here the client has eight threads, and rates have a Zipf exponent of 0.7. The aims were a p99 of 25 ms and then 10, on 5.5 cores of the near gateways.

| 10,000 sessions at the peak | p50 / p99 | near gateways' order cores | client's cores | client's p99 lag, sending / reading |
| --- | --- | ---: | ---: | --- |
| a quick host, a new venue, one run | 3.4 / 6.9 | 6.5 | 3.5 | 1.4 / 1.0 |
| a slower host, a crowd in the last half, three runs | 9.8 / 43, 8.4 / 37, 9.2 / 35 | 8.9 to 9.2 | 6.5 | 5 to 7 / 23 to 43 |
| alternately with those, in the first two thirds | 9.4 / 28, 9.8 / 34, 13.6 / 44 | 8.4 to 9.2 | 6.5 | 7 to 11 / 42 to 56 |

The unchanged client takes nearly twice the cores on the slower host, whose system calls are that much dearer. There it lags by as much as the p99, and the busiest gateway core is full. So **the host decides whether the aim is met.**

**5.5 cores is missed, and system calls stand in the way.** The client counts one read and one write for each action, so the gateways make about as many. A core's profile on the quick host:

| part | share |
| --- | ---: |
| `send`, which on loopback includes the receiver's TCP | 30% |
| `recv`, of which over a third is in the call that sends bare TCP acknowledgements | 14% |
| `epoll_wait` | 4% |
| Netty's handlers and pooled buffers, mostly a few cache misses for each socket | about 15% |
| reading events and writing reports | about 17% |
| reading requests | 6% |

A bare echo server took 5.5 cores for such a crowd, on an earlier day.

| idea | result |
| --- | --- |
| A longer beat than 0.5 ms, in slices of 2 s | 7.4 cores and a p50 of 4.0; at 1 ms, 6.9 and 4.6; at 1.5 ms, 6.5 and 5.2. Few sessions send twice in a beat, so little is gathered. Not kept. |
| A read path that skips Netty's pipeline | By the profile, at most a tenth. It would be a second way to read, so it was not built. |
| The crowd's cores in the last half, anywhere, or in the first two thirds, in slices | The same cores and p50. The p99s ranged from 8 to 34 with no order. |

**A crowd's cores now keep off the last third,** in place of the first half. That is for a [returning crowd](catch-up.md#a-second-look), when replays and compilers fill that third.
The gateways' cores then waited 0.9 to 1.2 times as long as they ran, and their turns took 30 to 50 ms. The busiest session's socket was not found empty for 120 ms, so its orders were shed. Now they wait 0.2 to 0.3 times as long.
The price is that sequencers and the client wait more for a core, which shows in the table above as the client's lag.

## What is left

- A return still has the gateways' compilers take 4 cores for a second, for the code of logons. The warm-up has too few.
- The code of "Each change" was not timed in turn with the commit before it, nor over FIX or WebSocket.
- Equal rates can't meet the aim with this client on six threads, whatever the server.
- A FIX action makes about 3 KB of garbage, from many places, and a local gateway's heap starts at 256 MB. So a cold one touches new memory and collects during its first seconds.
- The warm-up has few sessions and ends at its time limit on a busy machine. A crowd that came right after it there had rejects for 2.7 s.
