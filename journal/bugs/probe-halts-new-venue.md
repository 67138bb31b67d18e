# The idle probe made a new engine pass for a used one

**Found by** the model tester of the operator's tools.

**How it showed.** Two engines of a new venue waited for their peers, and the operator moved a shard between them. At the first election, that shard halted as if its folders had been lost.

**Cause.** A commit log that has been written tells `NodeFolder` that its node was in use. The probe of an idle log wrote to it after 2 s, even before any election.

**Fix.** A journal probes the log only once it has promised an epoch, which marks the node as used anyway.

**Cost.** A log device that dies before the first election is noticed only then.

**Test.** `DeviceProbeTest.aNodeThatOnlyWaitsForItsPeersStaysUnused`.
