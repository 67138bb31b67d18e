# The halt of the picked instrument could be hidden

## Found by

The model tester of the console.

## How it showed

With more than six halted, the last one's halt was hidden in "and 2 more", beside its live book.

## Cause

Only the header told of halts, and it names six.

## Fix

The book has its instrument's state beside it, or "state unknown".

## Cost

That of [unknown halts](console-hides-unknown-halts.md), which the same request mends.

## Test

In the console's `stale.test.js`, against scripted gateways: "the halt of the instrument that is picked shows".
