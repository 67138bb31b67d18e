# Idle gateway cores filled a narrow link while an election needed it

## Found by

The simulator, in binary seed 1794 of 5aa3925b.

## How it showed

North and West were left, with 600 KB/s between them, three shards and three gateways in each. No shard had a primary after 3.7 s, and a vote took up to 2.3 s to cross.
A count of the frames showed that statuses for gateways took 450 KB/s of the way to North, where the simulator allows 225. The link's loss of 0.2% was not the cause.

## Cause

A core without sessions [lets its links rest](../gateway-cores.md#a-core-without-sessions) only while all is well. With no primary every core of every gateway woke, so the heartbeats grew just when the link was needed.

## Fix

With no primary, such a core's links to other sites rest as long as the first core hears their replicas. A replica tells resting links of a change of phase at once, so they learn of the new primary no later.

## Cost

What an idle core knows of a backup can be 400 ms old, so its first reject in such a spell may lack the advice of which site to try.

## Test

`GatewayCoresTest.withNoPrimaryItLeavesTheWayBetweenSitesToTheElection`, and the mutant `idleCoresRestDuringAnElection`.
