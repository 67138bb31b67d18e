# A cut that 0.2.0 made was in no News and no list

**Found by** the model tester of upgrades.

**How it showed.** After the upgrade a FIX Logon had HistoryChanged, but no News followed, and `/v1/cuts` was empty. Void cursors were refused with no cut to go on from.

**Cause.** Replicas record a cut only from level 6, and gateways told of no others.

**Fix.** A gateway finds each unrecorded era's start by halving the history (`KnownCuts`). A News, a list or a refusal that needs one waits until it is found. Recording them now would change what earlier journals replay to.

**Cost.** On such a venue, each gateway thread reads up to about 30 pages for each cut when it starts. Such a cut has no time and no `sequences`.

**Test.** `ReportsTest.cutsThatNoReplicaHasRecordedAreFoundInTheHistory`.
