# Feeds, background work and idle cores

After [crews](crews.md), 1.5 million actions a second with two whole-venue feeds collapsed: 21% were rejected. Without feeds the p99 was 73 ms.
We expected to cure that by making each action cheaper. That gave under a tenth. Most of the gain came from where threads run, and what they wait behind.

Figures are in ms, on a 32-vCPU Zen 5 virtual machine, with two whole-venue feeds. *Sliced* means that one run switched between the variants every 200 ms, in all
processes at once, for 20 to 34 s. In those, a p90 is sound to about 0.1 ms, and a p99 only shows large effects.

## What the machine allows

| measured with small C programs | |
| --- | --- |
| a dependent load in 1 MB; in 8 MB or more | 10 ns; 145 to 240 ns, so the last-level cache holds nothing of ours |
| a cache line from another core | 55 ns from six of them, and 230 ns from the rest |
| the first touch of memory | 0.5 ms a MB, or 3 ms in huge pages |
| a synced 8 KB write beside one other writer, with the wait for the one before | p50 0.25 ms, p99 0.55 |

Waking a thread took 38 µs at the median, by the scheduler's trace. An ack needs 2 ms of links, one such write and about five wake-ups or packets, so about 2.5 ms at the median.

| stage | misses that it can't avoid, overlapped | about the least, ns an action | measured at 1.2 million/s | its share of the flow | the venue's rate at which it is full |
| --- | --- | ---: | ---: | ---: | ---: |
| gateway | none | 350, its own benchmark | 1,200, and system calls | 23% | 3 million |
| sequencer | two | 200, the prototype | 500, and system calls | 67% | 2.5 million |
| matcher | about five | 420, the prototype | 650 for the hot shard | 51% | 3 million |

The last column is an estimate from the two before it. [Bursts need](crews.md#what-is-left-of-the-tail) twice the mean rate for a wait of 3 ms, and an ack passes the sequencer five times.
So 10 ms holds to about 1.1 million/s. The hot crew's sequencer is now the first limit, and the other two are close behind. Each has a flat profile.

## Each change by itself

| change | without | with | how it was timed |
| --- | --- | --- | --- |
| **Feeds on a thread of their own** | p99 2,000, and 21% rejected | 24, and none | 1.5 million/s, one run each |
| **Background writes in spaced pieces** | p90 3.58, p99 5.3 | 3.50, 4.9 | 400,000/s, sliced |
| **Work that no ack waits for kept to some cores** | p50 3.08, p90 3.72 | 3.00, 3.48 | 400,000/s, sliced, with 8 cores |
| | p99 27 and 39 | 16.5 and 19 | 1.2 million/s on new venues, alternately, with 11 cores |
| **Syncs on the core that takes the disk's interrupts** | p50 3.18, p90 4.10 | 3.02, 3.82 | 400,000/s, sliced |
| **No periodic safepoints** | stops of 22 to 63 ms in four processes within 12 s | none over 4 ms | the JVM's log |
| **Polling for 50 µs, not 300** | p90 3.40; 7.6 | 3.46; 6.8 | 400,000/s; 1.3 million/s, sliced |
| **Bursts of up to 112 KB through the commit log, not 32** | p90 3.46; 6.8 | 3.48; 5.9 | the same, with 128 KB |
| **Smaller tables of unanswered attempts** | gateway 1,326 and 1,349 ns | 1,260 and 1,196 | 1.2 million/s, alternately |
| **An action copied into its event, and a session's seats looked up once a run** | matcher 794 and 795 ns | 774 and 785 | the same runs |

The first full ID table is now made at the start. That was not timed alone.

### Feeds

A whole feed cost its gateway's one thread 330 ns for every action of the venue. A connection of session 0 now moves, at its `Subscribe`, to a thread with a core of its own, which exists
only while it is used. We first meant to move it at the logon. But the clients' probes log on as session 0 too, and would have woken that core and judged the wrong thread.

### The disk

History went to the device 512 KB at a time, in all three sites at the same moment, and the journal's next write waited behind it. A C program with the same pattern gave the p99 of that wait:

| background writes | 140 MB/s | 500 MB/s |
| --- | ---: | ---: |
| 512 KB and a sync | 0.86 | 1.65 |
| 128 KB, each synced | 0.77 | 1.19 |
| direct, 64 KB with no pause | 0.87 | 1.16 |
| **128 KB, started with `sync_file_range`, 0.5 ms apart** | 0.52 | 0.74 |

The pause matters, and not the size, which is why [smaller pieces alone](latency.md#tried-before-the-cause-was-known) had shown nothing. Nothing waits for a piece, so a slow disk is no slower.

### Idle cores

We had blamed the host for every stall. The scheduler's trace showed much of it inside the machine: in 2 s at 1 million/s, matchers waited over 0.5 ms for a core 844 times and the syncs 403 times, mostly
behind other matchers and the indexers, with about five cores idle. We believe that Linux stops looking for an idle core when most are busy.

| 1 million/s, sliced | p50 | p90 | p99 |
| --- | ---: | ---: | ---: |
| as it was | 3.78 | 6.0 | 10.6 |
| background threads in the idle class | 3.62 | 5.3 | 10.0 |
| each polling thread pinned | 3.60 | 5.3 | 8.4 |
| matchers and syncs pinned too | 3.30 | 4.5 | 8.0 |
| **nothing pinned, and all that no ack waits for on six cores** | 3.40 | 4.8 | 7.8 |

The last needs no plan. Moving only West, or only the indexers and feeds, gave little. Keeping the ack's threads off those cores gave no more.

A quarter of the cores was a trap. At 1.2 million/s it was 90% busy, and new venues had a p99 of 10 to 1,317 ms. Two things made the background hold up an ack:

- Once a second the JVM stopped all threads for a clean-up, and waited for one that was clearing new memory.
- The hot matcher stood still. We believe that it had filled three small ID tables before a helper thread had made the first full one, which counts as backed up.

So that table is made early, the feed thread is not confined, and the share is a third.

## Tried and dropped

These were temporary switches, and have no commit.

| variant | result |
| --- | --- |
| Two order threads in each gateway, with sessions moved as feeds are | p99 207 against 24 at 1.5 million/s, and 7.0 against 5.9 at 400,000/s. The first also had both hot instruments in one crew. Every thread adds packets for the sequencers. It may still win where gateways have their own machines. |
| A sequencer for each shard; eight shards | p99 49 and 57 against 26 at 1.5 million/s; 6.2 and 9.2 against 4.7 at 400,000/s |
| The compiler's usual inlining; its traps; no bounds checks | About 4%, 6% and 5% off a gateway's time, and under 5% off a matcher's. With traps, the run had a p99 of 468 ms. |
| A sequencer reads 8 or 12 KB of each gateway in a turn, not 32 | No clear change. |
| Journal files prepared 128 KB at a time, not 256 | No change. |
| Matchers poll for 150 µs | 0.04 ms off the median, for eight more threads that poll. |
| No polling, and clients that gather for 60 µs | 0.26 ms more at the median. |
| The data in memory | 0.7 ms off the median at 1.5 million/s, and the same tail. |

## Against earlier versions

Each pair ran alternately on a Zen 3 machine, three times, each time on a new venue. These are North's p99s. Its host was busy for the second pair, and in the first two rounds of the third.

| | spike | 800,000/s | cancel storm | resubmit storm | 1 million/s |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 (`048bdeb`) | 11.8, 10.9, 10.1 | 2,296, 1,574, 1,896 | | | |
| `452e255` | 7.2, 6.1, 6.0 | 12.9, 10.6, 12.2 | | | |
| the baseline (`4e4a05f`), without feeds | 520, 60, 29 | | | | |
| `7a87d4a` | 6.7, 8.5, 9.4 | | | | |
| before this page (`c867a89`) | 11.2, 11.3, 7.8 | | 29, 40, 24 | 291, 60, 40 | 2,000, with 12 to 18% rejected |
| `ede8363` | 10.3, 7.8, 5.9 | | 19, 14, 7.1 | 29, 30, 10.5 | 23, 19, 11, with none |
