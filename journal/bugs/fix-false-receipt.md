# A FIX engine that answered a TestRequest behind a gap lost reports

**Found by** the model developer of [an earlier fix](fix-replay-logs-out-for-ever.md), as a lead. A scripted client then showed it on real processes: none of 700 fills was replayed without the fix, and all with it.

**How it showed.** A client had missed 1,000 fills. Their replay lay behind the Logon's gap, so it dropped them, but it answered the TestRequest that followed. When it asked for them it got "no longer kept; log on again, and the reports are replayed", and the next logon replayed none.
Likewise if it asked first, answered next, and left before it had taken in what was sent again.

**Cause.** The answer counted as a receipt for all before it, whatever the client said later. FIX has an engine fill a gap first, so this takes one that departs from it.

**Fix.** A ResendRequest that reaches back before an answered TestRequest puts the logon's marks back, until the next receipt. A Logout for asking too late waits up to a second for the journal to have them.
One that reaches back before an unanswered TestRequest has it asked again, under a new ID.

An engine that answers behind a gap, and whose connection ends before it has asked for anything, can't be told from one that ignores gaps and has read it all. In 0.3.0 its answer still counted.
Since 0.4.0 none does until the Logon's gap has been asked for (`ReceiptsTest.anAnswerFromBehindTheLogonsGapIsNoReceipt`). A client that ignores gaps then earns no mark, and each of its logons replays more.

**Cost.** A client that asks for messages that it has confirmed, and is then logged out or cut off within a second, gets that whole connection's reports again, and is asked for its requests.

**Test.** In `ResumeTest`: `aReceiptFromBehindTheGapIsTakenBackWhenItsReportsAreAskedFor` and `anAnswerToATestRequestThatHasBeenAskedForAgainIsNoReceipt`.
