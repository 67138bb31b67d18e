# With three changes in doubt, the Java client resent the first behind the third

## Found by

The model tester of the clients.

## How it showed

Two replaces met a rate limit, a reduce went through, and the first replace then undid it.

## Cause

A resend looked only at the next action on its order.

## Fix

Nothing is sent again once a later request about its order has been sent. [clients.md](../clients.md#one-rule-for-resends) has the options that fail.

## Cost

More actions end as unknown after a failover. A second hash table on the order path, without garbage; not measured.

## Test

`ResendOrderTest.onlyTheLastOfAnOrdersActionsIsSentAgainAndReportsSettleTheRest`.
