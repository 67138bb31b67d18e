# One uplink for all of a gateway's threads

It was replaced by [cores with their own links](gateway-cores.md). The last commit that has it is e05d86a1.

## The problem

Each gateway core had its own links. A gateway had up to five cores, and with pools of workers it has over twenty. Each would have cost every replica a
socket, statuses and an excerpt of every block, and would have had a whole window of credit. Cores that were not in use were therefore closed, so
[an idle port was cold](bugs/cold-port-rejects.md).

## Where to cut

Only the last of these was built.

| option | judgement |
| --- | --- |
| Socket threads in front of one core | Scans, heartbeats and catch-up stay on one thread. |
| The uplink chooses the primary and the source, and request numbers name their worker | The first plan. Every request needs code in the uplink to find its way back, and fences, convoys and limits need a second key. |
| **A channel for each worker, inside one link** | A replica treats a channel as it treated a link, so every argument about two gateways holds for two workers. The uplink passes on what it doesn't know. |

Leases and generations were written at the same time, and their messages needed nothing of the uplink's thread.

## Decisions

- **A worker's `Follow` goes through as it is.** The replica streams to that channel alone until the uplink sees it reach the shared stream. A new worker, a stalled one
  and a change of source are then one case, and the uplink keeps no history.
- **So does its `Filter`,** right behind the change to the gateway's own. The replica's echo is then true for both streams, and versions need no translation. Pages of
  history hold only that worker's topics.
- **Credit is an atomic counter.** A worker takes 16 at a time, and gives the rest back when its turn ends. Only when it runs out is there a lock and a queue.
  Asking the uplink's thread for it would have put two hops before each attempt.
- **Blocks with nothing for a worker become one empty excerpt,** for up to 32 KB of history or 1 ms, and don't wake it. Nor do ordinary statuses. In `UplinkTest` an idle
  worker takes only its 15 ms ticks beside 2,000 blocks a second.
- **A replica's turn visits only busy channels.** Otherwise the links' cost would only have moved into its loops.

## What it costs

`GatewayBenchmark` with 1,000 sessions took 684 ns an action with one worker, and 855 with the events dealt among four, all on one thread. That is one run on a busy machine. Neither makes garbage.

The outside client with 50 sessions at 400,000 actions a second, on a default cluster and 32 cores. The two took turns, for 10 s each. One thread served a gateway's sessions in both.

| | p50, ms | p99, ms | client's send lag p99, ms | gateways' cores | cores stolen by the host |
| --- | --- | --- | --- | --- | --- |
| own links (2ae9bcf2) | 3.73, 3.57, 3.63 | 7.4, 6.2, 6.4 | 0.7, 0.3, 0.3 | 4.3 | 0.6, 0.0, 0.1 |
| an uplink thread that sleeps (75bd6b74) | 3.82, 3.82, 4.96 | 8.1, 7.7, 31.1 | 0.8, 0.6, 1.3 | 6.6 | 0.2, 0.4, 2.6 |

The guess that two hops would vanish beside the disk's sync was wrong. They cost about 0.2 ms at the median and 1 ms at the p99, and each uplink took 0.6 of a core for
100,000 actions a second.

## What is left

- Not timed: an uplink that polls while its workers sleep, which should win a hop back; several workers with links of their own; and where one uplink thread fills.
- Snapshots and replays of all protocols now share a socket with the live events, so a large one can delay acks of other workers.
- Each worker is sent the listings, and keeps its own copy.
- Workers that resume from different offsets each have the replica read that stretch.
