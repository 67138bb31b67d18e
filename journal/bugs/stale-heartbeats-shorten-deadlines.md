# A client that was behind with its reading gave orders deadlines that had passed

## Found by

A model, by reading.

## How it showed

With a scripted heartbeat that was read late, both libraries sent a deadline that was as much too early.

## Cause

The latest heartbeat set the clock, however long it had waited behind the feed.

## Fix

The greatest offset on the connection counts, less a thousandth of its age for drift.

## Cost

None.

## Test

`SubmissionTest.heartbeatsThatAreReadLateDoNotShortenDeadlines`, and its namesake in `test_session.py`.
