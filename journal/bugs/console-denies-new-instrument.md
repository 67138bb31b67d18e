# The console denied an instrument that had just been listed

## Found by

The model tester of the console.

## How it showed

With the cursor in the symbol field, a newly listed name got "There is no such instrument".

## Cause

The list was read only when the field took the focus. For the same reason a delisted instrument kept its last book.

## Fix

The list is read again before a name is denied, and after a book is refused. A list that lacks a shard denies nothing, and says which it lacks.

## Cost

While the field holds no listed symbol, the page reads the list twice a second.

## Test

In the console's `stale.test.js`, against scripted gateways: "an instrument that is listed while the cursor is in the field" and "a delisted instrument's book goes".
