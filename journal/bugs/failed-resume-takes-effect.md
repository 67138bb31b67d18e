# A `resume` that reported failure had taken effect

## Found by

A model tester of the operator's tools.

## How it showed

Beside an emptied replica and over 1 GB of history, `resume` exited with 1. The manual said that it was then safe to bring the missing site back. That site was shut out, an order that only it held was gone, and its note said to empty its folder.

## Cause

The command took "no primary within 15 s" for "no override". The era had begun after 0.1 s, but the shard serves only once the emptied replica has the history. Meanwhile both notes still asked for the missing site.

## Fix

The command [reads the outcome from what the replicas have stored](../operator-commands.md), and withdraws the override before it reports a failure. If it can't know, it exits with 5, as every command now does once it may have had an effect.
The notes say `resumed without SITE`, and every alarm says to keep the folder.

## Cost

Scripts must allow for exit status 5, and for a `resume` that succeeds before the shard takes orders.

## Test

`ResumptionTest`; `OverrideTest.oneThatIsWithdrawnNeverTakesEffect` and the two after it; `OperatorCommandsTest.onlyACommandThatChangedNothingExitsWithOne`.
