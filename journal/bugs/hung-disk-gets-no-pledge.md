# With one site's disk hung, a reboot in another halted the shard

## Found by

A model tester, on real processes.

## How it showed

West's disk hung, and North's engine rebooted on its own disk. No ack came for 30 s. The notes said `catching up` and `has lost the primary`.

## Cause

A stuck replica still sends statuses, so nobody gave a [pledge](../pledges.md). North then needed both peers, and West could store neither a promise nor North's run number.

## Fix

- A replica whose disk has been stuck for 3 s says so in its status, and its peers count it as a lost site until that ends.
- A replica that is healing by its pledge stands in no election. It had outbid its holder, and then waited for the hung disk's vote.
- A reboot before those 3 s still halts the shard, and both notes now say `halted` and name the disk. So does a note that has waited 2 s for a keeper. `HalyardShardHasHalted` pages with the note's text.

At first any stuck disk counted. With syncs of 1 s in every site, two in a row made each primary stuck in turn, and its peers shunned it: seed 224 had 10 campaigns. So the wait must also be four times the peers' own.

## Cost

One byte in each status. A stuck replica gets no batches while it is shunned. If one of the other two is then lost, its slow disk counts a second later than before.

## Test

`HungDiskTest`.
