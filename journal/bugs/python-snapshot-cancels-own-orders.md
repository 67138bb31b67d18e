# A large snapshot made the venue cancel a Python client's orders

## Found by

The model tester of the clients.

## How it showed

Decoding 600,000 orders held the event loop for 6.7 s, and no ping left.

## Cause

The whole answer was decoded in one call, which inspected the type hints of every field.

## Fix

Each part is decoded by itself, with converters that are worked out once. Pings have a timer of their own.

## Cost

None.

## Test

`test_a_snapshot_is_decoded_part_by_part`.
