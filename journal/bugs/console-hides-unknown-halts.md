# The console showed no halts when it could not learn them

## Found by

The model tester of the console.

## How it showed

With one shard halted for want of a primary, an instrument that was halted on the other had a live book and no sign of its halt.

## Cause

The question about all instruments needs every shard. After a failure the page showed its last answer, and with none it showed nothing, which also means that all are open.

## Fix

The header says "Halts unknown" after a failure, or once its answer is 4 s old. The picked instrument's state is asked for by itself, which needs only its own shard.

## Cost

One more request a second for each visible page. A gateway answers 50 such requests a second without a key, so about 33 pages; more move on to other gateways.

## Test

In the console's `stale.test.js`, against scripted gateways: "while one shard can't tell its halts" and "halts whose requests hang are unknown".
