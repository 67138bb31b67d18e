# Comparing two builds on one core

## The problem

Every release since 0.2.0 was slower than the last, and three rounds of tuning failed. The profile is flat, so a change is worth a few percent, while a cluster's figures on a shared machine vary twofold.
The older benchmarks each time one class of one build, by the wall clock. `GatewayBenchmark` has one shard and a scripted replica, so it missed that a turn's cost had doubled, and it can't outlive the core that it is written against.

## The method

[`halyard costs`](../docs/scenarios.md#costs) runs a whole venue of each build on one thread, in simulated time: three engines and two gateways, with their real pools and crews.

- **Each build has a class loader,** and is driven only through the client protocol's bytes and the runtime's `Loop`, `Link` and `Disk`. So the shard protocol and the insides of a gateway or a sequencer may change freely.
- **A stage's cost is the thread's CPU time** in the turns and tasks that would have been that stage's threads', less the cost of reading the clock.
- **The builds alternate** every few thousand actions, and swap who goes first.
- **A ratio is the median over 15 blocks of rounds.** A median of single rounds would miss work that recurs every few rounds, and a total keeps every upset. The indexer and the helpers work in a few large lumps, so they do use totals.
- **Each ack and fill is held to the reference book,** in the order that the venue chose, and each repeat to its first ack. At the end the very first actions are repeated, which tests the index.

The engine's stages come from the hot shard alone, with 600 instruments. The gateway's come from a second venue of four shards, on another thread.

`rig/Nodes` is the only class that knows how nodes start, and what their threads are called. A baseline uses its own `rig` package if it has one. 0.4.0 has none, so it borrows today's, but for `Nodes`.
It first shared that too, until the engine's entry points changed. Its own copy is a resource, `release/Nodes.java`, which is compiled against its jars at each run. CI runs against it to show that this still links.

## What was tried

All figures are from 32 shared vCPUs, at a load average of 70 to 170.

| choice | result |
| --- | --- |
| The fake runtime's loops | Not built. They copy and allocate for each frame, inside the turn that is measured. `MemoryLoop` does neither. |
| A node's collector, ZGC, on small pages | The gateway cost 7.2 to 8.9 µs, and its ratio to 0.4.0 ranged from 0.88 to 1.01 in four runs. We believe that the checker's garbage kept collections running, whose barriers slow whichever build has its turn. |
| **The parallel collector, and huge pages** | 5.6 to 5.9 µs, and 0.98 to 1.03 against itself in six runs. The two changes were not tried apart. Pauses aren't the thread's CPU time, and the order path makes no garbage. |
| Compiling in the background | Against itself a turn was 0.97, 0.93 and 0.89. In a short run the engine's stages were 1.04 to 1.10, and 20% dearer: a starved compiler leaves a build half warm. |
| **Waiting for the compiler** (`-Xbatch`) | 1.01, 0.97 and 0.98. Warmth then depends only on the count of actions. It takes a third longer. |
| Waiting only for the optimizing compiler, or compiling later | One stage took 54 to 64 s at a load average of 110, against 59. Not kept. |
| 45 rounds, after 30 of warm-up | Enough for the steady stages: 0.97 to 1.05, and once 1.10 for the standby. The indexer was 0.85 to 1.17, since its first batch fell in the measured part. So it gets 200, after 100. |
| The default memory for IDs | Not run: its indexer would wait for most of a million actions. With an eighth of it, a run has about six batches. |

One wrong start: the links in memory didn't say when they were last empty. The gateway took that for a socket that is never read to its end, and shed orders after 120 ms.

## Its noise

Three runs of a build against itself, with the defaults, at a load average of 130 to 170:

| gateway | turn | sequencer | standby | matcher | repeat | indexer |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1.02 | 1.04 | 1.01 | 1.00 | 1.01 | 1.00 | 0.96 |
| 1.04 | 0.99 | 1.01 | 1.01 | 1.05 | 0.99 | 1.00 |
| 1.02 | 1.01 | 0.99 | 0.98 | 0.99 | 0.98 | 1.00 |

A repeat's ratio to a new action is looser, at 1.24 to 1.49, since the two are different work and the seed changes the flow.
A whole run takes about two minutes of CPU time, on four threads at first and then two. That was 2 minutes at a load average of 70, and 4 at 150. One stage takes about 35 s of CPU time, much of it compiling. It has not been run on a calm machine.

A loop of about 1,200 dependent cycles was planted in the baseline's matcher. That stage then cost 417 ns more, and the ratios of the sequencer, the standby and a repeat were 0.99 to 1.00.

## 0.5.0 against 0.4.0

This is before any work on speed. Session holders, names, agreed clocks and the new reports made no stage measurably dearer. The indexer's 1.08s are noise: with 600 rounds it was 1.02 and 1.04, and its module hasn't changed.

| flow | gateway | turn | sequencer | standby | matcher | repeat | indexer | a repeat, in new actions |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| quotes | 0.98 | 1.03 | 0.98 | 1.01 | 1.02 | 1.00 | 1.06 | 1.49 |
| quotes | 0.93 | 0.93 | 1.02 | 1.04 | 0.98 | 1.03 | 1.08 | 1.33 |
| quotes | 0.92 | 0.96 | 1.00 | 0.99 | 1.00 | 1.01 | 0.99 | 1.29 |
| quotes | 0.92 | 0.94 | 1.00 | 0.97 | 1.01 | 1.00 | 1.08 | 1.30 |
| trades | 0.94 | 0.96 | 1.02 | 1.06 | 0.99 | 1.00 | 0.99 | 0.99 |
| replaces | 0.89 | 0.97 | 0.97 | 0.93 | 1.00 | 1.00 | 1.03 | 1.51 |
| deep | 0.95 | 0.97 | 0.93 | 0.93 | 0.99 | 0.98 | 1.04 | 1.44 |
| uuids | 0.94 | 0.97 | 1.01 | 1.04 | 1.00 | 1.01 | 0.96 | 1.27 |
| 0.4.0's ns, in the first run | 5,520 | 29,100 | 1,010 | 234 | 1,140 | 3,070 | 611 | |
| **budget** | **0.36** | **0.36** | **0.59** | **0.64** | **0.64** | | **0.43** | **1** |

## What it doesn't see

- Sockets, system calls, wake-ups, and cache lines that move between cores. The clock costs nothing, so more readings of it don't show.
- Its nanoseconds are not a cluster's. Each stage finds the caches cold, since all the others have just run. A gateway's action also includes its share of turns, heartbeats and the uplink, so it costs several times what `GatewayBenchmark` says. The budgets were derived from that benchmark's 723 ns, and are applied here as ratios.
- FIX, WebSocket, TLS and the public feed.
- Merges of the index need more rounds than the default. If two builds cut their batches at different points, one may have a seventh batch where the other has six.

## Garbage

`OrderPathGarbageTest` uses the same venue, and reads the thread's allocated bytes in place of its CPU time. It runs without the optimizing compiler, so escape analysis hides nothing.

A sum of bytes would not do. Timers allocate up to a few hundred bytes every 20 ms, and a gateway's recent history grows by 64 KB at a time, which averaged 40 to 80 bytes an order. So it counts the orders, each sent alone, in which a stage allocates anything.
That was at most 2 in 1,000, and the limit is 5. So it misses garbage on a path that fewer than one order in 200 takes, in each of its three flows. Full batches have a looser check of their own.

It found that the sequencer made a 16-byte method reference for each frame, to check the sender's rights. Four mutants plant an allocation in each stage, and the test catches them all.

## The stages and their budgets

The baseline is a checkout's folder, or a commit, which it builds once under `target/baselines`. Without git history, give it a checkout of 0.4.0.

| stage | CPU time of | budget, as a ratio to 0.4.0 |
| --- | --- | ---: |
| `gateway` | All of a gateway's threads for an action, with 512 sessions, four shards and 100 actions at a time. | 0.36 |
| `turn` | The same for a lone action, which pays for whole turns. | 0.36 |
| `sequencer`, `standby` | The hot shard's sequencer at the primary and at the standby, with 64 actions at a time. | 0.59, 0.64 |
| `crews` | The near sites' sequencer threads for a lone action, with four shards, of which three are idle. | 0.64 |
| `matcher`, `indexer` | Its primary's matcher, and the threads that index and merge its IDs. | 0.64, 0.43 |
| `repeat` | The primary's sequencer and matcher, for a resubmission of a recent action. | no more than a new action |
| `helpers` | The primary's other threads, which write logs and checkpoints. | none |

Give the indexer `--rounds 1000`.

## Benchmarks of single classes

These benchmarks need no cluster. Two more time the test bed itself.

```sh
./halyard help >/dev/null && mvn -q -Dquick -pl modules/engine/book,modules/engine/history,modules/lab/commands,modules/lab/load,modules/lab/relay -am test-compile
run() { java --add-opens java.base/jdk.internal.misc=ALL-UNNAMED \
  -cp 'modules/engine/book/target/test-classes:modules/engine/history/target/test-classes:modules/lab/commands/target/test-classes:modules/lab/load/target/test-classes:modules/lab/relay/target/test-classes:target/launcher/current/lib/*' "$@"; }
run halyard.book.BookBenchmark one many sparse many-sparse deep levels start
run halyard.labcommands.MarketBenchmark uncross open open-crossed cascade expiry spike spike-with-rules
run halyard.labcommands.MatcherBenchmark
run -XX:+UseParallelGC halyard.history.HistoryBenchmark /tmp/halyard-history 120 25 1024 live
run -XX:+UseParallelGC halyard.history.AgeBenchmark /tmp/halyard-age 315000 830 computed
run -XX:+UseZGC halyard.load.GeneratorBenchmark 400000 2000000 2000000:2:100
run -XX:ActiveProcessorCount=15 halyard.relay.RelayBenchmark 200 100
```

The arguments of the first two are the parts to run. `HistoryBenchmark` takes a new folder, millions of actions, the percentage of accounts with UUIDs, the memory cap in MB, and `live`, `no-prefetch` or `catch-up`.
`GeneratorBenchmark` takes a rate for each run, and perhaps the threads and the beat in microseconds. `RelayBenchmark` takes MB a second, and the microseconds between writes.
`AgeBenchmark` takes a new folder, millions of IDs and the cap, and fails if a lookup takes too many reads. `real` sends the IDs through the indexer and discards old events; `computed` makes up each old page as it is read.
Each read of the index is a direct read of the disk, or also pays for one.
