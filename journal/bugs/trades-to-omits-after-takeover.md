# `trades --to` on a stale folder omitted trades of its period

## Found by

A model that read the code, and then the model tester of the operator's tools.

## How it showed

North's clock was ahead. Its folder, with one stamp after the period, passed as current, though South had since stamped a trade within the period.

## Cause

One stamp past the period was taken as proof that nothing earlier follows.

## Fix

That shortcut is gone, for `controls` too. `JournalCommandTest` had expected it, and now expects exit status 4.

## Cost

An export of a past period needs a current folder, or `--as-is`.

## Test

`JournalCommandTest.aReplicaThatIsBehindNeverPassesForCurrent`.
