# The Python client resent changes in a random order

## Found by

The model tester of the clients.

## How it showed

Five replaces were in flight when a gateway froze, and the order ended at an earlier one's price.

## Cause

Each call retried by itself, after a random pause.

## Fix

Nothing is sent again once a later request about its order has been sent. [clients.md](../clients.md#one-rule-for-resends) has the options that fail.
A `ref_id` may be any ID of a chain, so the client remembers the chains of its last 32,768 IDs, and takes any other ID to name any order of its book. Resends leave at the logon, in their order.

## Cost

More calls end as `Unanswered` after a failover, and calls that would pass a resend are `Rejected`. Speed was not measured.

## Test

`test_resends.py`.
