# An outdated keeper sealed a pledge that a former holder still had

## Found by

Reasoning, before 0.5.0 was released. The simulator then lost acks by it both ways, with `resume` and with a new tenant. [Pledges](../pledges.md) has the terms.

## How it showed

1. Z holds R's pledge, and K keeps it. K runs on, but can't reach R.
2. Z is cut off and runs on. It is replaced, or left out by `resume`, and the shard acks more.
3. R is rolled back to before step 2, with its venue file if Z was replaced. It reaches Z and K, and nobody else.

K sealed the pledge, R healed from Z, and those two acked in place of what step 2 had acked.
We had thought that R must reboot before step 2. It need not: a new tenant let go of its predecessor's pledge, and an override freed R, with no word from K.

## The fix

Step 2 now waits for a *recall*, in which the keeper ends its term (`replication/Recall`). R's folder names the keeper, and [neither a namesake nor a change to the venue file](two-keepers-lose-acks.md) stands in for it. An override also asks every other gateway of R's site, in case the folder has forgotten. A replica that is sound and unbound has no pledge out, and asks nobody.

| R | while the keeper is out of reach |
| --- | --- |
| It is given an override. | It refuses, and names the gateway, unless the operator has named that with `--stopped`. `recover` vouches for the lost sites' gateways by itself. |
| It meets another folder in the holder's seat. | It reads no status from that peer, and its note names the gateway. Only the keeper or a `resume` ends the wait. |

The replica enforces this, and not the commands. `site replace` only writes a file, and a pledge can be given, or R can reboot, between that and the new tenant's start.
`RecallTest` has the stories, and the seeds cut gateways off from the engines.

## What no design can end

The run is still possible if the operator has left Z out and named K with `--stopped`, and both run on all the same. `NamesakeTest.aKeeperThatIsWronglyCalledStoppedUndoesNoAck` shows it, and is expected to fail.

Compare it with the run in which step 2 never happens: R is only down for a while, and comes back on an old disk. Z, K and R start from the same state and hear the same in both, so without a clock they do the same in both. To heal in the second is what pledges are for. So step 2 must not happen until Z or K has heard of it, or has stopped.
Nobody can tell a stopped process from one that is cut off. So either a dead Z and a dead K halt the shard for ever, or someone's word is taken that one of them is dead. The operator now gives that word for both, and it must be wrong twice.
There is one exception. If R's folder was emptied before the override, nothing in reach knows which process K was, and a gateway of K's name on another machine answers for it. The word on Z is then the only wrong one.

| other ways | why not |
| --- | --- |
| No pledges. | Every reboot beside a lost site halts the shard. |
| Pledges expire, and an override waits that long. | Safety then rests on clocks, and a long repair no longer heals. |
| The keeper heeds the eras and tenancies that its gateway hears from other sites. | We built that in the model, as `heeds=1`. It loses the ack by the same trace, with a keeper that is cut off from all three. |
| The keeper is told of the new era, in place of forgetting. | After an override that lapsed, it would refuse rightful healings for good. |

## If that word is wrong

A model tester had lost acks in three nearby ways, on real processes. Their fixes stay, so a gateway that is wrongly called stopped does harm only while it neither pauses nor reaches R.

| way | fix |
| --- | --- |
| K was paused through a `resume`. | A keeper that has stood still [for 5 s](gateway-stall-voids-pledge.md) seals none of its pledges. |
| The same, and K then relayed acks of the new era. | The same. |
| R started with the file of a replacement that had been called off, and K compared only the sum of the tenancies. | K compares each seat's. |
