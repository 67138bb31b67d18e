# Two engines with many shards no longer started on a small host

**Found by** a model that read [the change](engines-of-one-host-each-take-half.md) that caused it.

**How it showed.** On a host of 4 GB, each of two engines got 1,024 MB, and eight shards need 1,120. They refuse to start with less. 7131027 gave each 2,048.

**Cause.** The budget's floor was 1 GB, whatever the shards.

**Fix.** An engine gets at least what its shards need, up to the half that it had before. So whatever budget sufficed to start still does.

**Cost.** Such engines together may take more than half of the host. At the least budget a shard has room for 51,000 resting orders, and larger books [overflow to the disk](known-16-lowered-budget.md).

**Test.** `NodeJvmTest.enginesThatShareASmallHostGetWhatTheirShardsNeedIfOneAloneWould`.
