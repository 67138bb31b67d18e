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
