# Two `key add` commands wrote one key file

**Found by** the model tester of the operator's tools.

**How it showed.** Both succeeded with the same `--out`, and one key was lost.

**Cause.** The check that the file is new came before the lock.

**Fix.** It comes under the lock.

**Cost.** None.

**Test.** `VenueEditTest.aKeyThatAnotherCommandWroteMeanwhileIsKept`.
