# An invalid FIX order can get IN_DOUBT when it is asked for again (not a bug)

## Found by

The model tester of FIX, from reading.

## How it showed

It was not reproduced. By reading, an order with an unknown symbol is Rejected, and gets `IN_DOUBT` if it is resent after a logon while a shard has no primary.

## Cause

That gateway can't tell whether the symbol has been listed, or whether the first gateway sent the order on.

## Fix

None. The answer is retryable and has no OrdStatus, so it claims nothing false. By the manual's second rule the firm sends the order again, and is told why it is invalid once the shard is back.

## Cost

None.

## Test

None.
