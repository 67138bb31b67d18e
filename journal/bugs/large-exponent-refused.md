# A valid price written `1e+26` was refused

## Found by

The model tester of HTTP and WebSocket.

## How it showed

It was called too large, and its plain form was taken.

## Cause

An exponent could be 24 at most, though a plain decimal may have 48 characters.

## Fix

An exponent may be 48.

## Cost

None.

## Test

`FloodsTest.aPriceMayHaveAnyExponentThatItsPlainFormFits`.
