# A shard that `resume` began again empty ran at level 6

**Found by** the model tester of the operator's tools.

**How it showed.** On a venue that began at level 7, one shard lost its folder in every site. After `resume` it had the bugs of 0.3.0 again, so an account bought past its first limit. Only `halyard upgrade` showed the level.

**Cause.** An empty shard starts at the level that all three replicas know, and the site that is left out can't say.

**Fix.** It starts no lower than any other shard, since no node can go back from a level that a shard has. The command asks the two sites' replicas, and passes the highest level on with its override. A first fix looked only at the primary's own engine, which may have no other shard.

**That left a case.** If no shard that answers has a folder, it runs at level 6 until `upgrade --finish`. Nothing then tells a venue that had level 7 from one that was halfway through its upgrade. Going by the two replicas alone would finish that upgrade unasked, and shut out nodes of 0.3.0. A record beside the venue file, like that of the eras, has not been tried.

**Final fix.** An empty shard starts at the highest level that the replicas which begin it know, and the override's field is gone. [Rolling upgrades](../rolling-upgrades.md#one-stop-for-level-8) has the options. `ResumedLevelTest` has all three cases.

**Test.** `ResumedLevelTest`, whose `orItsOwnIfNoShardHasAFolder` is expected to fail. It plays the command's part itself, so the command's questions were checked by hand on real processes.
