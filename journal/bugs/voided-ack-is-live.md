# After a cut, the libraries had a firm undo orders that still rested

## Found by

The model tester of old venues and recovery, before the release.

## How it showed

A program undid each ack past the cut, as the manual said. Those that the venue had kept in doubt never came again, so their orders rested unknown to it.
After a restore that lost the cursor's era whole, that was every order of the session.

## Cause

The stream does give those acks again. But the libraries hand an ack only to the call that waits for it, and these calls had ended.

## Fix

The cursors that a cut hands over record what was undone: a shard, a position and an era. A streamed ack within that goes to Python's `on_report` or Java's `onKept`.
The record stays in saved cursors, so it outlasts a restart and a second cut. Java's new cursors had also dropped the start of a shard that was yet to be heard.

Voiding less would be wrong. A position in doubt may have held another action, and an era that is lost whole may have begun anywhere.
Nor can the libraries pass on every ack that no call waits for, since released programs take an `Ack` in `on_report` for a cancel by the venue.

A client could also hear an ack of the new era before its cursor was refused, and undo that too. 0.4.0 gave it again if its stamp lay before the time at which the cut was told, which compared two primaries' clocks.
The gateway's position would have been exact only after a round trip to the primary, which may be away. Now the gateway answers `Unknown` in place of such an ack until it has checked the cursor, so eras alone say what was undone.

## Cost

A few bytes in the cursors for each cut. A kept ack's fills wait for it, or a program that restarted from cursors saved at one of them would miss it. At first they didn't, and `onKept` was optional.

## Test

`HistoryChangeTest`, `ReportsTest.noAckOfANewEraComesAheadOfTheCut`, and Python's `test_cuts`.
