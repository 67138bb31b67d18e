# A shard that `resume` began again empty ran at level 6

**Found by** the model tester of the operator's tools.

**How it showed.** On a venue that began at level 7, one shard lost its folder in every site. After `resume` it had the bugs of 0.3.0 again, so an account bought past its first limit. Only `halyard upgrade` showed the level.

**Cause.** An empty shard starts at the level that all three replicas know, and the site that is left out can't say.

**Fix.** It starts no lower than the other shards of its primary's engine, since no node can go back from a level that any shard has.

**Still open.** If that engine has no other shard's folder, the shard runs at level 6 until `upgrade --finish`. Going by the two replicas alone would finish an upgrade unasked, and shut out nodes of 0.3.0. Having `resume` pass on another engine's level has not been tried.

**Cost.** None.

**Test.** `ResumedLevelTest`, whose `orThatOfAnotherEnginesShard` is expected to fail.
