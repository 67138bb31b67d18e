# Converting the index of 0.2.0 took more disk than the upgrade asks for

**Found by** the model tester of the history.

**How it showed.** An index of 28 MB grew by 2.3 times its size, and by 3.5 times under small caps. The changelog asks for twice.

**Cause.** The converter wrote full runs faster than the merges made them thin, while all the former runs were kept.

**Fix.** It waits while two runs of archived events are still full, or more than two generations wait for the levels. Merges go faster meanwhile.
That alone left 2.2 times, since a large merge is a third copy. So until the former runs are gone, a merge covers at most an eighth of them. Larger merges come afterwards, and wait if the disk lacks room.

**Cost.** The conversion goes at the pace of the merges.

**Test.** `ConversionTest.theConversionWaitsForTheMergesThatShrinkItsRuns`.
