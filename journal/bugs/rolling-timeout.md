# Raising `takeover_timeout_ms` by a rolling restart made gateways reject most orders

## Found by

The model tester of the operator's tools.

## How it showed

With 2,000 ms on a restarted primary, a gateway that still had 120 ms rejected 146 of 212 orders.

## Cause

Each node paced its heartbeats and statuses by its own timeout, and judged the others' by its own too.

## Fix

Heartbeats, statuses and West's relaxed syncs come no less often than under the default timeout, however long the node's own is. So any two timeouts
from the default up work together, with no change to a protocol. A timeout below the default may still only be doubled in one round, as the manual
says.

## Cost

A venue with a longer timeout sends as many heartbeats as one with the default. Not measured.

## Test

`TimeoutsTest`.
