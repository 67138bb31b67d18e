# The journal's tools missed a kept log on the journal's device

**Found by** the model tester of the fixes to replicas.

**How it showed.** With `journal` set, a shard's folder was brought back after a start without it. `journal trades --unconfirmed` listed 58 of its 60 acked trades, and exited with 0.

**Cause.** The tools looked for [kept logs](log-on-device-unseen.md) in the data folder, which has only a link to the present one.

**Fix.** They all read the folder that the link leads to.

**Cost.** None.

**Test.** `FolderEndTest.aTradeIsFoundInALogThatWasKeptOnTheJournalsDevice`.
