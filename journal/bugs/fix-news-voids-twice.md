# A repeated FIX News voided fills that stood

## Found by

The model tester of old venues and recovery, before the release.

## How it showed

Fills that were kept in doubt were voided by a News, and replayed. A later override, of any shard, repeated that News, and they didn't come a third time.

## Cause

Every Logon with HistoryChanged was followed by every cut of every shard, with no regard to where the replay would start.

## Fix

Only a shard with an unconfirmed change gets News. Its Position moves up to the session's mark, but never past the last entry that was kept.
So whatever a News voids is either lost or about to be replayed, however often it comes.
A session that has lost its mark and all its reports gets a new mark at the cut, since it has confirmed nothing after it.

## Cost

A News may have a higher Position than `GET /v1/cuts` gives. Such a session reads the history from the cut on.

## Test

`ShardsResumedApartTest.itIsNotToldAgainOfTheCutThatItHasConfirmed`, and `CutNewsTest`.
