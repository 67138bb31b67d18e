# An outdated keeper seals a pledge that a former holder still has

**Open.** It was found by reasoning, and has not been shown. [Pledges](../pledges.md) has the terms.

## What happens

1. Z holds R's pledge, and K keeps it. R reboots, and so forgets it.
2. Z is cut off and runs on. It is replaced, or left out by `resume`, and the shard acks more.
3. K runs on too, and is never paused for a second. But it can't reach its own site's replica, and gets no new venue file.
4. R is rolled back to before step 2, with its venue file if Z was replaced. It reaches Z and K, and nobody else.

K seals the pledge, R heals from Z, and those two ack in place of what step 2 acked. With any one of Z, K and R up to date, or with Z or K restarted, R stays halted.

## Why it stays

Take the run in which steps 2 and 3 never happen: R is simply down for a while, and comes back on an old disk. Z, K and R hear the same in both runs, and start from the same state. So without a clock they do the same in both.
To heal in that run is what pledges are for. So the only cure is to forbid step 2 until Z or K has heard of it.

Z is the one that can't be reached. R has forgotten which gateway K is, so step 2 would have to wait for every gateway of R's site. A dead gateway can't be told from one that is cut off, so a dead one would block `resume`, `recover` and `site replace`, which are the last resort.

| way out | price |
| --- | --- |
| No pledges. | Every reboot beside a lost site halts the shard. |
| An override waits for every gateway. | One dead gateway blocks it, until the venue file drops that gateway. A dropped one that runs on is this bug again. |
| Pledges expire, and an override waits that long. | Safety then rests on clocks, and a long repair no longer heals. |

The manual has the left-out engine stopped before `resume`, and the new venue file given to every node before a new tenant starts. Either prevents it.

## Ways to it that are closed

A model tester lost acks in three nearby ways, on real processes. Its scripts now pass.

| way | fix |
| --- | --- |
| K was paused through a `resume`. | A keeper that has stood still forgets its pledges. |
| The same, and K then relayed acks of the new era. | The same. |
| R started with the file of a replacement that had been called off, and K compared only the sum of the tenancies. | K compares each seat's. |

A keeper could also heed the eras and tenancies that its gateway's cores hear from other sites. That would leave only one that is cut off from all three. It is not built.
