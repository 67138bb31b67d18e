# Three risks that are accepted

[The promises end](../docs/promises.md#where-they-end) at each of these. This page says how far the reason for each goes.

## Older events with one copy

An emptied replica counts as a copy of new entries [before it has the older events](../docs/history.md#an-emptied-replica). With a site away too, those have one copy, and are lost with it.

Counting it later would save none of them. They have one copy from the moment that the disk is emptied until they are fetched, whether or not the shard takes orders meanwhile. Waiting would only stop the acks for that long.
New orders do share the link and the disk with the fetch, and so prolong it.

The danger is in taking "counts as a copy" for "has everything", and then giving up the last whole folder. So the replica shows as recovering until it has all, and the steps for a new disk keep the old folders until then.

`BackfillTest.twoThatAreStillFetchingGoOnWithoutTheOnlyWholeOne` shows that the shard waits while that last copy is away, and is expected to fail.

## Overrides and restores

An ack is on two disks. If both are gone, no design can bring it back, and the choice is between a halt for good and a loss. `resume`, `recover` and a restore make that choice only on an operator's word, and tell clients.

That covers the acks which no remaining disk has. It doesn't cover these:

- **The left-out site may hold them.** `resume` goes on without asking it, and its trades are only listed afterwards. Two histories that have both traded can't be merged.
- **An era can be used twice.** If every disk is restored and `eras/` is out of date, nothing in the venue remembers the last era. A random number in place of a count would need no memory, but clients compare eras by size, and only 2,047 fit in an epoch. `--era` lets the operator supply it.

## Bad memory

A gateway passes on its own replica's events as soon as the entry is final. Replicas compare digests only afterwards, so one flipped bit can reach that site's clients first.

This is a choice. Holding each report until a second replica's digest agrees would end it, and would make every ack wait for the slower of two matchers and one more trip. That was not built or measured.

The digests cover only what is made from the journal. An action that changes in memory before the primary has sealed its batch is matched alike by all three, and a report that changes in a gateway is seen by no peer. Only memory that corrects its errors guards against those.
