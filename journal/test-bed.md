# The test bed on a small machine

## The problem

A local cluster is twelve JVMs, and the demo adds a thirteenth. It has to work on 2 cores. The first demo there passed its
checks, but at only 5,000 actions/s the median ack took 193 ms before the kill and 2.9 s after it, and North needed 21 s to
rejoin.

## What was tried

Two demos ran at the same time, each pinned to its own pair of cores on a 32-core machine that was busy with other work
(load average about 50). One run each, so only the size of the gap means anything.

| JIT in all thirteen processes | p50 before the kill | p50 without North | longest ack gap | North rejoined in | CPU time |
| --- | ---: | ---: | ---: | ---: | ---: |
| tiered, as usual | 283 ms | 2,441 ms | 953 ms | 14.6 s | 122 s |
| the quick compiler only | 35 ms | 143 ms | 607 ms | 7.3 s | 84 s |

So a local cluster on fewer than 4 cores uses only the quick compiler. A node that is started by itself keeps both, since it
has its machine to itself. The threshold of 4, like the 400 ms takeover timeout on fewer than 8 cores, is a judgement:
other values were not measured.

Every node and command starts by loading the command-line and TOML classes. With those in a class archive that the launcher
writes after each build, reading a venue file went from 1.1 s to 0.7 s on the same busy machine.

## A wrong guess

We expected each shard to start at its home site. In fact North won three or four of the four shards on a cold start, and the
odd ones moved to South five seconds later, which would put a handover into the first seconds of any load. `up` now hands
them over before it returns.

## Promise 5 on a starved machine

At a load average of 90 to 160 on 32 cores, `chaos` broke promise 5, and no other, on seeds 90101, 90102 and 90103. In each the first late answer was one that the library owed its caller.
Without a gateway, the library holds a cancel for 1.9 s and the check allows 2.5, so a client's thread that loses 600 ms fails it.

We suspected the work of logging on. Then we timed each turn of the load's threads, with `--only kill-all-sites --faults 3 --seed 90201`, one run each:

| the load's process | late answers | longest turn | its CPU time |
| --- | ---: | ---: | ---: |
| in one scheduler group with other builds | 111,667 | 3,645 ms | 39 ms |
| in its own, by `setsid`, as each node is | 225 | 619 ms | 17 ms |
| the same, with a flight recording | 60,169 | 1,958 ms | 53 ms |

So the threads were not running: some waited for a core, and the rest presumably for those, at a safepoint or a lock. The recording showed waits of up to 200 ms for the one lock behind every
`SecureRandom`, which each redial takes for its jitter. The check is right that the callers had no answer, so its limit stays.

## What fails a scenario

Beside a broken promise, these missed targets make a scenario exit with 1. Latencies are those of North's and South's clients. A load stops early when the disk has 10 GB free, or half of what it had if that is less.

| scenario | fails if |
| --- | --- |
| all | Acks stop for over 2 s in any load, except from when a script takes a second site away until 2 s after it is back (`testbed/AckStops`). |
| `site-loss` | Acks stop for over 300 ms, or a return rejects an action. With `--site west`, its links are first made slow. |
| `plain-storm-loss` | A reject comes later than 0.5 s after the loss. |
| `storm-loss`, `resubmit-loss` | A reject comes later than 1 s after it. |
| `restart-without-site` | A shard takes over 2 s to trade once the replica has caught up. |
| `replaced-site` | Acks stop for over 2 s, the new site takes over 60 s to serve, or the old engine gets another entry. |
| `lagging-standby` | Acks stop for over 0.8 s, or 2 s from `--lag 10000000` on. If the backlog and five round trips need over 2 s at `--far-mbit`, the limit is half a second over the crossing. |
| `slow-link` | South falls 2 s behind, or acks stop for over 0.8 s. |
| `market-data` | A subscriber's book differs from `journal book`. |
| `starved` | A shard changes primary, or an answer takes over 2 s. |

For small runs, use `lagging-standby --unmatched --id-memory-mb 16` and `archive --shards 1 --rate 60000 --actions 5000000`.
