# Three checks missed what they were meant to find

## Found by

A model that wrote none of the changes, reviewing every change to an existing test since 7131027.

## How it showed

- The audit excused a reduce that was shed after 10 ms, if an attempt on its connection had been in doubt for a second, as in a takeover.
- With peers' blocks allowed, `ArchiveTest` no longer showed that archiving goes on: the room for those blocks is larger than all that the test adds to the log.
- `SkimTest` made no trails, so a skim that misread one passed.

## Cause

The audit took every unanswered attempt for input that still waited in the socket. `ArchiveTest` had one limit for recent events and peers' blocks together. Trails are newer than `SkimTest`.

## Fix

The audit counts only attempts that were sent after the last one to be answered. `ArchiveTest` holds the events that are not archived to the cap, with or without peers. `SkimTest` gives a quarter of its results and fills a trail.

## Cost

None. The product is unchanged.

## Test

`test_a_reduce_does_not_age_with_an_attempt_that_was_read_and_is_only_answered_late` fails with the audit's old rule. `SkimTest` fails if a skim ignores the trail's mark.
