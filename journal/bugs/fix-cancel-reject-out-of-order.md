# A late FIX cancel was reported behind later reports

## Found by

A review of the fix for [known-07](known-07-reports-lack-history.md), and a model tester. It was never released.

## How it showed

The refusal of an amendment whose order the session had not seen came after reports with higher numbers.

## Cause

That fix made the refusal wait for its order's state, and let later reports pass.

## Fix

`HeldReports` keeps the shard's later reports behind it. No mark covers a held report.

## Cost

Those reports wait one round trip. Not measured.

## Test

`OrderStateTest.aRefusalThatWaitsForItsOrdersEndKeepsItsPlaceAmongTheReports`.
