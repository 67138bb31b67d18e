# A library's resend could swap a mass cancel and an order

## Found by

A model, by reading.

## How it showed

Against a scripted gateway, both libraries resent a mass cancel behind a later order, and an earlier order behind a mass cancel.

## Cause

Mass cancels were retried as queries are, with no place among the actions.

## Fix

Nothing is sent again once a later request about its order has been sent. [clients.md](../clients.md#one-rule-for-resends) has the options that fail.
While a mass cancel awaits its resend, new orders that it would cover are rejected.

## Cost

Those rejects last up to the patience, also on healthy shards. A mass cancel with orders sent behind it is not resent.

## Test

The mass cancel tests in `ResendOrderTest` and `test_resends.py`.
