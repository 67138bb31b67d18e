# A late holder's request cancels a sharer's later order, if an earlier holder asked last

**Found by** a model tester of [the fix for late holders](late-holder-overrules-later-decisions.md). It is open.

**How it showed.** A holder asked for 500 ms at a cut-off gateway, and left. Elsewhere a sharer set ten minutes and rested an order, and then the holder before asked for ten minutes too. When the cut ended, the sharer's order was cancelled.

**Cause.** A session has one mark. The earlier holder's request replaces the sharer's lasting mark with a plain one (`GuardMarks.ofRequest`), which the new generation then clears.

**Fix.** None has been tried. The last lasting position could be kept beside the mark, and judge the requests that are not carried.

**Test.** `SeenGuardTest.butNotWhatASharerDidBeforeThatHolderAsked`, which is expected to fail.
