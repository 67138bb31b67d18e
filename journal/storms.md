# Losing a site in a storm

## The problem

Acks resume 0.2 s after North dies. But if 3 s of resubmissions at 1 million a second follow, rejects went on for seconds. The aim was none later than 0.5 s after the kill, and a p99.9 under 500 ms.

## Where the rejects come from

A throwaway build logged the caller of every 256th reject. The load was `halyard load` at 400,000/s on a default cluster, on 32 vCPUs of an AMD EPYC with under 0.05 cores stolen.
North's engine was frozen and its gateways killed, for `resubmit-storm` 0.2 s before the storm. Each column is **one unchecked run** of c0aa265d, in thousands of attempts.

| source | `retail` | `spike` | `resubmit-storm` | the storm with no fault |
| --- | ---: | ---: | ---: | ---: |
| Lost with the old primary, or sent while there was none | 8 | 13 | 7 | 0 |
| The library, while it moves or has doubts (rows) | 2 | 8 | 7 | 0 |
| The gateway's queue for credit, on arrival | 0 | 25 | 489 | 68 |
| The same queue, after 10 ms | 0 | 5 | 81 | 13 |
| Resubmissions that were turned away, and then not found | 0 | 14 | 137 | 9 |
| The primary | 0 | 0 | 0 | 0 |
| last row rejected, s after the kill | 0.4 | 0.6 | 3.2 | |
| p99.9 of the worst site, ms | 359 | 474 | 1,504 | 302 |
| the generator's lag, p99, ms | 2 | 54 | 105 | 4 |

The first two rows are [the takeover itself](bugs/known-30-site-loss-rejects-elsewhere.md), about 50 ms of the flow. `halyard demo` sends the `spike`, so they and the queue are its rejects too.

The rest is shedding. A takeover leaves held cancels and retries, which take longer than 50 ms to drain, and that counted as overload. From then on an order could wait only 2 ms.
Each shed order came back, its cancel cost the matcher a question, and a shed resubmission was still looked up, outside the credit. So shedding fed itself.
South could carry the storm: in its middle, 0.3 s passed with hardly a reject.

## Options

| option | verdict |
| --- | --- |
| Warm the takeover's code up | A wrong guess. Nodes run without uncommon traps, and in one run South's engine and a gateway discarded three compiled methods between them. |
| More credit with two sites | The queue would move to the matcher, where no cancel can pass. Not built. |
| **Let orders wait 200 ms while a near site is lost** | Taken. Acks take 70 ms then anyway. With three sites nothing changes. In true overload with two, an accepted order now waits up to 300 ms and not 10. |
| Serve a gateway's first 32 sessions on the uplink's thread | It saves cores at the peak, but one thread in each of South's gateways then carried the storm. See below. |

| `resubmit-storm`, one run each | rows rejected, thousands | of those 0.2 to 0.5 s after the kill | p99.9 ms | disconnects |
| --- | ---: | ---: | ---: | ---: |
| c0aa265d: four workers and an uplink, short waits | 307 | 44 | 1,504 | 16 |
| one thread, short waits (1.2 cores stolen) | 1,355 | 74 | 8,585 | 110 |
| one thread, long waits | 1,183 | 48 | 7,950 | 113 |
| two threads, long waits | 746 | 2 | 2,001 | 35 |

With an outside client's 10,000 sessions, North's death rejected 48,000 actions on c0aa265d, and 14,000 with the long waits. The gateway had also become cheaper in between.

## Still open

- Once a gateway's own threads are full, it sheds whole sockets, and all that a closed one had sent is in doubt. The lookups of such orders [used to keep it full](bugs/resubmissions-bury-the-venue.md).
- Sessions that come to a trading gateway are now spread over its other workers. No storm has been run with that.
- `scenario lagging-standby --runs 1` had an ack gap of 942 ms with 2.03 million entries missing, where the aim is 600. No greater lag was tried.
- The generator's lag after the kill was not traced.
- 700,000 fills a second, and one firm with a third of the flow, were not run.
