# `check` passed answers that were up to 0.5 s late

## Found by

A model's review of the checks against the promises.

## How it showed

It allowed 2.5 s where 2 are promised. The manual said that it checks all six promises, though it doesn't judge the time without a primary.

## Cause

Half a second had been added for links and a busy client. The promise is made where the caller stands, so those are part of the 2 s.

## Fix

The limit is 2 s, for the simulator too. A record doesn't say which sites were down, and a pause is allowed when two are, so `check` can't judge the time without a primary.
[The promises](../../docs/promises.md#who-checks-what) now say which checker judges what.

## Cost

The Java client ends a call after 1.9 s, so a recording client that is held up for 100 ms at that moment now fails the check.

## Test

`PlantedViolationTest.aLateAnswer`, `aSilentDrop`, `aQueueInsideTheClient` and `aMalformedAttemptMustBeAnsweredToo`, which wait 2,010 ms.
Three tests of late entry also left their caller unanswered for 2.1 s. They now answer "unknown" in time, and enter as late as before.
