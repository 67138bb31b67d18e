# Over FIX, the cancel of a shed order cancelled another

**Found by** the model tester of the gateways' and clients' fixes.

**How it showed.** A replace of A with the ClOrdID N was shed, and so was a new order that took N over. A cancel of N then cancelled A. A new order that got a Reject did the same.

**Cause.** An order that is shed or can't be read never reached the place where an ID's [last use](invalid-replace-misleads-cancel.md) is kept.

**Fix.** It now ends the note of an earlier amendment with its ID.

**Cost.** A shed order's ClOrdID, Account and Symbol are read. Speed was not measured.

**Test.** FIX's `LateOrdersTest.aShedReplaceGivesItsIdUpToAShedOrder`.
