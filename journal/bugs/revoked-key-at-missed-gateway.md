# A revoked key still traded at a gateway whose venue file was missed

**Found by** a model tester of the operator's tools.

**How it showed.** After `key revoke`, the file was copied to all gateways but one. The key went on placing orders there, and `status` showed nothing.

**Cause.** Each gateway took its keys from its own file.

**Fix.** Keys are in [the directory](../directory.md), and a revocation is journaled on every shard. `status` names a node whose file differs.

**Cost.** A gateway that has heard no replica lets nobody log on.

**Test.** `DirectoryTest.aKeyThatAnyShardRevokesStopsThoughTheFileHasIt` and `backInTouchItSendsNothingUntilItHasHeardWhatWasRevoked`. On real processes, `ChangedVenueFileTest`.
