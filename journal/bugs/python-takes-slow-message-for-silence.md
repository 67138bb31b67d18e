# The Python client took a long message for silence

## Found by

The model tester of the platform.

## How it showed

On a 2 Mbit/s link the list of instruments never arrived, so the client never started.

## Cause

The time limit was around a whole message.

## Fix

It is around each read, with a second look in case the process itself stood still.

## Cost

None.

## Test

`test_a_slow_message_is_no_silence`.
