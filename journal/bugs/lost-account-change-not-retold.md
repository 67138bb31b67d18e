# A change of a firm's accounts that a resume lost was not journaled again

**Found by** a model that read the code.

**How it showed.** With scripted replicas: a gateway's file took accounts from a firm, and a `resume` gave that entry up. The shard kept the wider range as the present one until the gateway restarted or its file changed.

**Cause.** A gateway tells a shard of each file's changes once, and remembered across eras that it had.

**Fix.** It tells them once in each era.

**Cost.** Two processes under one gateway's name contradict each other once more at each resume.

**Test.** `SeedingTest.aChangeOfAccountsThatAResumeLostIsJournaledAgain`.

**Since 0.3.0** [the directory](../directory.md) has taken the place of this fix, and `DirectoryTest` and `DirectoryPlanTest` that of its test.
