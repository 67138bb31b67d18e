# A late holder's request cancelled a sharer's later order, if an earlier holder had acted last

**Found by** a model tester of [the fix for late holders](late-holder-overrules-later-decisions.md), before feature level 9 was released.

**How it showed.** A holder asked for 500 ms at a cut-off gateway, and left. Elsewhere a sharer set ten minutes and rested an order, and then the holder before asked for ten minutes too. When the cut ended, the sharer's order was cancelled.

Looking for its kind found three more. The earlier holder's release did the same. So did its request, if that left the gateway in one message with the sharer's.
And a sharer's late request counted as after a holder that its gateway hadn't heard of, if the last request had come from the same core.

**Cause.** A session had one mark. A holder's decision replaced a sharer's, and the new generation then cleared it. A merged request counted as the holder's alone. A core's own last request stood for everything up to the present.

**Fix.** A session has two marks, and a generation clears only the holders' (`GuardMarks`). A request that holds a sharer's moves the lasting one. A core's own request shows only what came before that request.

**Cost.** 8 bytes for a session. The columns that no order needs now lie in blocks that are made on first use, so a session takes 64 bytes on a shard, or about 90 once it has a generation or a mark there. It took 86.

**Test.** `SeenGuardTest.butNotWhatASharerDidBeforeThatHolder` and `aCoresOwnRequestDoesNotPutItsNextSharerBehindAHolder`.
`GuardPromises` now judges whose period counted, and `GuardSearchTest.aNewHoldersRequestMayComeBehindAnything` plays this kind. Without the fix, 7 of its first draft's 60 stories failed.
