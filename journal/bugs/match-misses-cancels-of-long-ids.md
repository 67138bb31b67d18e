# A flow's IDs that were saved with an exponent were misread in silence

**Found by** a model tester.

**How it showed.** pandas wrote a `ref_id` of 19 digits as `1.799598251695683e+18`. The cancel named no order, and the order traded, with no remark.

**Cause.** An ID is any printable text, so that was one too.

**Fix.** The lost digits can't be had back, so such an ID makes a bad row, which says why.

**Test.** `FlowFileTest.anIdThatWasSavedWithAnExponentIsABadRow`.
