# A replica that took part in a `resume` was called left out

## Found by

A model tester of replication, who also saw the second case by reading.

## How it showed

After any `resume`, a lost state file raised the alarm instead of a repair. So did a voter that restarted before it heard the result.

## Cause

Only the state's incarnation, and a flag in memory, showed that a replica had taken part.

## Fix

A journal that has reached the forced epoch shows it too. A voter stores, with its promise, that it gave that under an override.

## Cost

Format 5.

## Test

`OverrideTest.aStateFileThatIsLostAfterwardsIsRepaired` and `aVoterThatRestartsBeforeItHearsTheResultHasStillTakenPart`.
