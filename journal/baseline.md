# The baseline

Later versions are timed against the tag `baseline`, commit `4e4a05f`. It is the first that holds a 400,000/s spike from a cold
start.

All runs are on 32-vCPU AMD EPYC virtual machines with one disk, shared with other tenants, using the default venue of four shards.

## Latency

`halyard up`, then `load --profile spike --seconds 20`, then `load --profile normal --seconds 4`, then `floor --rate 400000
--journals 4 --spin 200`. North's clients, in ms. The two commits ran alternately.

| commit | run | spike p50 | spike p99 | spike p99.9 | rejected of 8 million | normal p50 | normal p99 | floor p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 1 | 5.8 | 53 | 160 | 10,759 | 3.5 | 7.7 | 5.7 |
| baseline | 2 | 4.3 | 25 | 64 | 0 | 3.2 | 4.7 | 5.1 |
| baseline | 3 | 4.8 | 90 | 192 | 11,493 | 3.3 | 5.4 | 4.4 |
| `111cc33` | 1 | 7.3 | 63 | 182 | 13,261 | 3.3 | 5.4 | 4.4 |
| `111cc33` | 2 | 4.5 | 39 | 140 | 27 | 3.3 | 5.5 | 4.6 |
| `111cc33` | 3 | 4.1 | 14 | 24 | 0 | 3.2 | 4.4 | 4.4 |

The ranges overlap, so this shows no gain. In both first runs the host kept the virtual CPUs waiting for about 30 s in all, against
1 to 5 s in the others.

## The main job

One `demo --full`, on the working tree just before the tag: 36,320,000 actions acked and verified, none unresolved, a longest ack
gap of 233 ms, 0.957% rejected outside the takeover, and North back 8.0 s after its start. Before the kill, p50 was 5.0 ms and p99
93 ms.
