# The Python client needed 2 s for each gateway of a silent site

## Found by

The model tester of the clients.

## How it showed

Cancel-on-disconnect took its orders on the shards that were well.

## Cause

It dialled one gateway at a time.

## Fix

Dials start 0.1 s apart, and the first handshake wins. Only the winner gets a logon. Gateways that a probe knows to be alive go first.

## Cost

None.

## Test

`test_the_gateways_of_a_silent_site_are_not_waited_for_in_turn`.
