# After many sessions had ended, a takeover stalled its shard

## Found by

The model tester of the directory.

## How it showed

With 120,000 ended sessions, a pause of 0.5 s left two shards without acks for up to 20 s on a busy machine.

## Cause

Each takeover copied the generation of every session, on the thread that sends heartbeats. A peer then took over, and stalled likewise.

## Fix

The sequencer reads matched generations and ranks in the [rows](ended-sessions-fill-engines.md) of the matcher, which never move. It keeps only those that are not yet matched (`RisingNumbers`). Both only rise, so the greater is right however far the matcher has come.

## Cost

One more read for each attempt with a generation; not measured.

## Test

`PastSessionsTest.aTakeoverDoesNoWorkForThem`. Its first version passed without the fix, since its baseline included all that a first takeover allocates.
