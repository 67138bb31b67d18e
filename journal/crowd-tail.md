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

## What is left

- The final code was not timed in turn with the commit before it, nor over FIX or WebSocket.
- Equal rates can't meet the aim with this client on six threads, whatever the server.
- A FIX action makes about 3 KB of garbage, from many places, and a local gateway's heap starts at 256 MB. So a cold one touches new memory and collects during its first seconds.
- The warm-up has few sessions and ends at its time limit on a busy machine. A crowd that came right after it there had rejects for 2.7 s.
