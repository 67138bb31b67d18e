# One FIX session's invalid replace made another's cancel miss its order

**Found by** the [simulator's text clients](../text-simulator.md), in one seed of about 2,000.

**How it showed.** Two sessions at one gateway sent replaces with one ID, whose terms didn't fit the order. The first then named the order by that ID, and was told that there was none.

**Cause.** A replace is noted for its whole firm when it is read, and its terms may be checked later. If they didn't fit, its note moved to its own connection only if it was still the firm's latest with that ID.
The note that it had displaced was lost, even that of a rejected replace.

**Fix.** A note knows the one that it displaced. An invalid one leaves that list wherever it stands, and goes to its connection unless that has used the ID again.

**Cost.** Two references in each note.

**Test.** `SharedNotesTest.norDoesAnotherClientsReplaceWithThatIdWhichTurnsOutInvalid`, and the two after it.
