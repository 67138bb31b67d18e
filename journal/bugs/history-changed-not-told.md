# A session that lost fills in a resume was not told

## Found by

The model tester of FIX.

## How it showed

After `resume --accept-loss`, no HistoryChanged came if the session's marks were lost too, or if its first Logon broke before the answer was read.

## Cause

The flag meant that the last mark was of an earlier era. A logon rewrote the mark in the new era before it answered, and a lost mark has no era.

## Fix

The rewritten mark says that the change is untold, until a receipt follows a Logon that had the flag. No mark on a resumed shard counts as a change, unless the session is new: it has no mark anywhere, and its Logon has number 1.
A change that is found after the Logon's answer logs the session out.

## Cost

Such a mark begins with `~2`, which is part of format 5. A session may be told of a resume that lost nothing of its own.

## Test

`NotesTest.aResumeIsToldAtEveryLogonUntilOneIsConfirmed`.
