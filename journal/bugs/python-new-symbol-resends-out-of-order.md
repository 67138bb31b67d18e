# Python's resends for a new symbol went out of order

**Found by** a model that read [the earlier fix](python-new-symbol-reorders.md).

**How it showed.** Against a scripted gateway, two orders on one shard were in doubt, the first for a symbol that was listed after the logon. The second was sent again first.

**Cause.** Resends keep their order by shard. The client never learned the new symbol's, and treated it as a shard of its own.

**Fix.** An unknown shard counts as every shard, until an ack tells which it is.

**Cost.** Until then, such a resend also waits for earlier actions on other shards, and holds up their later resends.

**Test.** `test_and_so_does_its_resend`, in `test_resends.py`.
