# The Java client resent a new order behind its own refused reduce

## Found by

The model tester of the clients.

## How it showed

The reduce was refused for want of an order, which then rested at full size.

## Cause

A late new order was thought to undo nothing, but only a cancel reserves an ID.

## Fix

Nothing is sent again once a later request about its order has been sent. [clients.md](../clients.md#one-rule-for-resends) has the options that fail.

## Cost

More actions end as unknown after a failover. A second hash table on the order path, without garbage; not measured.

## Test

`ResendOrderTest.onlyTheLastOfAnOrdersActionsIsSentAgainAndReportsSettleTheRest`.
