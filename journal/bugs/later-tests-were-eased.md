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

## A second review

Another model, which wrote none of them, judged the changes that came after that.

| change | verdict | shown by | now |
| --- | --- | --- | --- |
| `RoomTest` expects books to overflow, not a refusal | As strict | Both cases fail without the overflow. | |
| `MemoryBudgetTest` measures through a shared method | As strict | Reading. | |
| It rests 10 million orders, not 12 | **Looser** | 12 million fails: that budget holds 10.3 million, and held 12.8. | It stays, as [the cost of trails](known-07-reports-lack-history.md#cost). |
| `GatewayBenchmark` had credit for all | **Looser** | `GarbageTest` no longer went through the gateway's queue. | It gives credit back, and a second case queues half of each batch. That fails with garbage planted in `Backlog.add`. |
| `LateLogonTest` and `ReportsTest` wait 600 ms for SUPERSEDED, not 5 | **Looser** | Both passed with every client told 300 ms late. | `SupersededTest` allows 5 ms: from the logon if both say when they started, and otherwise from the rival's sign of life. The rest is [that fix's cost](dead-logon-stops-successor.md#cost). |
| `EarlierReportTest` was rewritten | Stricter | Reading: it needs the mark and the repeat, where either would do. | |
| `test_resends.py` sends a repeat behind `earlier` | Stricter | It fails if the client ignores `earlier`, takes it for a repeat, or ignores its doubt. | |
| `ArchiveTest` passes an executor, and `ArchivedHistoryTest` makes the folder first | **Looser** | No case ran the real thread to make a folder. | `aRealStartMakesTheFolder` fails if that thread never starts. |
| `ArchiveTest.anEmptyHistoryDoesNotWaitForStorageThatHangs` is new | Half of the fix | It fails if the executor is passed by, but passed if a real start ran the task itself. | `aRealStartLeavesThatToAnotherThread` fails in both cases. |
| `LookupsTest`'s stub runs default methods | As strict | Reading: no assertion changed, and the stub threw for a boolean. | |

The gateway allocates about 24 bytes a turn, with or without a queue. At ten turns a batch that is over `GarbageTest`'s byte for each action, so the new case takes two. The older took one.
