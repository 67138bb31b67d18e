# What the fixes of 0.4.0 cost

Release 0.3.0 and commit 961f5696 ran alternately on one virtual machine with 32 vCPUs, each time on a new `halyard up`.
The load was `halyard load --profile spike --rate 400000 --seconds 9`, and for the crowd also `--sessions 417 --skew 1 --grace-ms 2000`.
Latencies are those of the worse of North and South. Every run is shown, and none left a row unresolved.

| load | build | p50 ms | p99 ms | rejected, of 3.6 million |
| --- | --- | --- | --- | --- |
| spike | 0.3.0 | 4.5, 3.7, 3.8 | 23, 18, 10 | 0, 0, 0 |
| spike | 961f5696 | 4.2, 4.1, 4.0 | 36, 20, 31 | 0, 0, 0 |
| 10,000 sessions | 0.3.0 | 72, 22, 18 | 1,125, 94, 50 | 149,940, 5,379, 0 |
| 10,000 sessions | 961f5696 | 86, 23, 40 | 1,032, 71, 262 | 100,752, 0, 12,919 |

The spike's p99 was longer in all three pairs, with a median of 31 ms against 18. Which fix causes that has not been traced. Whole runs took 2% more CPU time.

The crowd's runs say little, since their figures follow how long the machine waited for its host. In the first, the newer build's acks once stopped for 1.3 s.

## With all the fixes

The same comparison with commit b13e822a added `--profile resubmit-storm`, which has 5.4 million actions. Every rejected action was acked on a retry.

| load | build | p50 ms | p99 ms | rejected |
| --- | --- | --- | --- | --- |
| spike | 0.3.0 | 4.4, 4.1, 3.6 | 21, 24, 10 | 0, 0, 0 |
| spike | b13e822a | 4.5, 4.1, 3.9 | 39, 19, 12 | 0, 0, 0 |
| storm | 0.3.0 | 5.0, 4.9, 4.1 | 32, 23, 23 | 0, 0, 0 |
| storm | b13e822a | 6.2, 4.7, 4.3 | 329, 50, 29 | 117,824, 18,774, 0 |
| 10,000 sessions | 0.3.0 | 20, 18, 16 | 54, 50, 41 | 0, 0, 0 |
| 10,000 sessions | b13e822a | 24, 27, 24 | 76, 102, 170 | 760, 67, 21,248 |

The storm and the crowd were slower in every pair, and had rejects where 0.3.0 had none. That has not been traced either.
