# A restart cleared a divergence alarm

## Found by

A model tester of storage.

## How it showed

After a flipped bit in memory and a restart, South served again, and gave its wrong fill for good.

## Cause

The alarm was only in memory. The replay made the right books and digest, but kept the wrong stored block.

## Fix

The alarm is stored in the state, and `verify` reports it. A replay [compares each block](wrong-history-spreads.md) with the stored one, which also finds a wrong event that raised no alarm yet.

Storing every alarm would do harm. Of two replicas that differ with no third to ask, one is sound. Such a replica stores only the position. After a restart it counts as a copy, but neither leads nor answers until a peer's digest agrees with its own. Alarms about another journal aren't stored either: the fault may be the peer's, and each start finds them again.

A replica that had just started took an unheard peer for an absent one. It now waits for it first.

## Cost

Format 5. A diverged folder must be emptied. On an idle shard, a replica that stopped beside its only peer may wait up to 16,384 positions to serve again.

## Test

`DivergenceTest`.
