# The baseline

Later versions are timed against the tag `baseline`, commit `4e4a05f`. It is the first that holds a 400,000/s spike from a cold
start.

All runs are on 32-vCPU AMD EPYC virtual machines with one disk, shared with other tenants, using the default venue of four shards.

## Latency

`halyard up`, then `load --profile spike` for the full 90 s. North's clients, in ms. The commits ran alternately on a noisy Zen 3 machine,
where the bursty floor's p99 was 3.9 to 5.5 ms.

| commit | p50 | p99 | rejected of 36 million |
| --- | --- | --- | --- |
| baseline | 6.4, 8.4, 5.7 | 341, 248, 58 | 445,080; 268,811; 12,505 |
| `84cb6b9` | 7.6, 5.0, 4.7 | 20, 13, 11 | 0; 0; 0 |

| commit, over 30 s | p50 | p99 | rejected of 12 million | ack gap when North is then killed |
| --- | --- | --- | --- | --- |
| baseline | 4.4, 4.9, 4.3 | 28, 44, 293 | 0; 31,155; 72,737 | 229, 236, 209 |
| `2bc30e5` | 4.9, 4.4, 4.3 | 14, 10, 9.7 | 0; 0; 0 | 198, 216, 206 |

On the quiet machine, North's p99 over 90 s was 4.2 to 4.4 ms at `84cb6b9`, and 4.5 to 4.8 once controls, meters and credentials were in. Those runs
were hours apart and not alternate, so the cost of the features is not told apart from the machine's drift.

An earlier comparison, with `111cc33` over 20 s, showed no gain: 53, 25 and 90 against 63, 39 and 14. [Latency](latency.md) says what changed.

## The main job

One `demo --full`, on the working tree just before the tag: 36,320,000 actions acked and verified, none unresolved, a longest ack
gap of 233 ms, 0.957% rejected outside the takeover, and North back 8.0 s after its start. Before the kill, p50 was 5.0 ms and p99
93 ms.
