# In an upgrade, a restarted gateway of 0.5.0 can't free a new engine's pledge

This is open, until a site's gateways run 0.6.0.

## Found by

A model tester, on real processes. [Pledges](../pledges.md) has the terms.

## How it showed

1. West's engine runs 0.6.0 and its gateway 0.5.0. South is away, and West pledges to North.
2. North is lost, and within a second that gateway is restarted.
3. South returns. The shard halts until North does too, or until `resume --stopped`.

## Cause

A keeper of 0.5.0 keeps nothing in its machine's memory, so its restart is [a lost keeper](lost-keeper-halts-two-sites.md). An engine of 0.5.0 took the next process's word by its name, which [lost acks](two-keepers-lose-acks.md).

## Fix to try

Upgrade a site's gateways before its engine: with a new gateway and an old engine, the same steps ended in trading. The new engine can't safely take that word.

## Test

None of its own, since the simulator runs one release. The lost keeper's test in `PledgeTest` shows the same halt.
