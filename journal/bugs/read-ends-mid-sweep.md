# Beside a running engine, `journal` could stop among the fills of one order

## Found by

The model tester of the operator's tools.

## How it showed

`book` printed a book with 714 orders that had traded, and `trades` called a sound folder damaged.

## Cause

The history was looked at again after the journal had been surveyed. It could then reach further and end inside a group, which the journal as read
could not complete.

## Fix

Once it has surveyed the journal, `Blocks` ends where that did, which is the end of a group. If the history was ahead of the journal before that,
`Blocks.nextAfter` reads the journal again for up to a second, and then refuses. `book`, `trace` and `trades` all go through it.

## Cost

None on the order path.

## Test

`FolderEndTest.aReaderStopsWhereTheJournalEndedThoughTheHistoryHasGoneOn` and `aBookIsRefusedRatherThanShownAmongTheFillsOfASweep`.
