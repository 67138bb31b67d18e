# Catching a crowd up

## The problem

5,000 sessions came back with cursors 30 s old, at 400,000 actions a second. None had its reports while the load lasted, and the last had them 49 s after it ended.
The gateway's thread was full: 23% decoded history, and 25% walked the list of readers that were behind.

Little of that work is needed. The 30 s are 12 million actions, half of them on the hot shard, and the sessions that were away have only a few fills among them. Four things multiplied it:

- Choosing the next reader, boarding the others and looking for pages each walked all readers, for every piece.
- Each firm made its own pass, and so did a reader that came more than 100,000 positions late.
- A page had the events of all the gateway's sessions, so it decoded its busy ones' again, twice.
- The matcher's thread decoded every page for every pass, 256 KB to a round trip.

## The design

Readers that are behind join a *replay*, and stay in its scan until it ends. Turns and pages go to replays, not to readers. A replay names its own topics in each read.
The replica reads 1 MB, and a helper thread notes each group's topics once. The 16 latest such pages are kept, so other workers' reads cost a probe for each group.
Blocks with nothing wanted are merged. A replay ends as soon as it has passed the last report in each of its sessions' [records](session-records.md).

Logons trickle in over a second or more, while a pass moves on in milliseconds. So a replay that is ahead must wait for one behind it, but not for ever.

| rule | 199 sessions that trickle in (`CrowdCatchUpTest`) |
| --- | --- |
| Wait for any reader of the firm within 100,000 positions, as before | A session that logs on again and again holds the others back for as long as it does. |
| Be set back by as much in all as the way was long, and by 10,000 positions at least each time | 13.6 passes. The fixed charge used the patience up after ten arrivals. |
| The same, and a newcomer joins a replay that waits for a page | 13.7. The guess that the page limit would gather them was wrong. It stays for the case that it does cover. |
| **Charge each setback what it really loses: the gap, or one page** | Under 4. Later readers can at most double a reader's way. |

## Measured

One run, on a machine with more runnable threads than cores, and with one thread for each gateway: 5,000 sessions came back after 20 s. The venue acked only 290,000 of 400,000 a second, also before they came.
The last had its reports after 8.4 s, and about 3,900 had theirs before the load ended. Nothing was wrong or missing. That shows that they catch up under load, and is no measure of how fast.
The gateway's and the replica's changes were not timed apart.

With worker pools on a quiet machine, 5,000 that were away for 30 s had their reports after 3.6 s at the median and 7.1 s at most, and 83,000 actions were rejected in the first two seconds.
That run also read and decoded each next page ahead. An earlier one without that took 6.9 s, so it was not kept.

## A second look

On the new gateway, a log of each read showed that all six cores of a site move through the history together, and wait for the replica's one helper thread. Loading a page took 0.4 ms, decoding it 4, and each core's cut 0.6.
For the first second, that code was not yet compiled. That is why reading ahead on the same thread had gained nothing.

| change | by itself |
| --- | --- |
| A filter of bits before the set of topics | Probing was two thirds of the helper's profile. With the next row, its threads took 1.7 cores in the first second, against 3.8. Catching up was no quicker. |
| [A crowd's cores keep off the last third](crowd-tail.md#on-the-new-gateway) | On a quick host, 1,934 rejects became none, and 3.1 s became 3.5. One run each, the second with the filter. |
| Two helpers decode the next pages, and a cut passes over runs of blocks without touching them | Not timed apart. |
| A client logs on late in each round of the warm-up | Not timed apart. |

All four, on a new venue and a slower host, alternately with the code before them. The later commit also has other work on the replicas. No answer was wrong or missing.

| 5,000 return after 30 s | all caught up, s | rejected, of 36 s | p99, ms |
| --- | --- | --- | --- |
| before | 5.6, 5.4, 5.5 | 0.90%, 0.99%, 0.34% | 322, 272, 88 |
| after | 4.2, 4.3, 3.2 | 0.34%, 0.09%, 0.01% | 98, 48, 47 |

So 5 s is met, and 2 s is not. Rejects remain on that host, where only three cores idle in the first second.

## Not built

| option | why not |
| --- | --- |
| Chain each session's reports in the history, or list their positions in its record | It would read only the blocks that matter, but adds a store to every report on the order path. Feeds, drop copies and old history would still need the scan. |
| One pass in the uplink for all workers | The uplink would have to know replays, and two gateways would still decode twice. The replica's pages serve both. |
| Keep the live fan-out's piece when a filter changes | A turn publishes before it reads requests, so that piece has been dealt. It was pages that evicted it, and they no longer pass through it. |
