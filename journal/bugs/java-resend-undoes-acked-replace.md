# The Java client resent a lost change behind a later one that was acked

## Found by

The model tester of the clients.

## How it showed

A reduce was lost with a gateway's link, the next replace was acked, and the reduce was then sequenced behind it.

## Cause

Only the ack of an action that was itself in doubt stopped earlier ones.

## Fix

Nothing is sent again once a later request about its order has been sent. [clients.md](../clients.md#one-rule-for-resends) has the options that fail. It holds for `Retries.ALL` too, and a reduce now has a deadline.

## Cost

More actions end as unknown after a failover. A second hash table on the order path, without garbage; not measured.

## Test

`ResendOrderTest.aLostReduceIsNotSentBehindAReplaceThatWasAcked`. The simulator's `ResendAudit` checks the rule in every seed.
