# The Python client gave the tick and lot of a lost listing

**Found by** the model developer who tried [a related lead](refuted-names-after-resume.md).

**How it showed.** On real processes, a client that lived through a restore still described a lost symbol in `instrument(symbol)`. With a scripted gateway that listed it again, it gave the old tick.

**Cause.** It kept every listing for good.

**Fix.** `instrument` answers from the present logon's list, since a resume ends every logon. Actions keep the old cache, so none waits for a query. They take only the shard from it, to wait for that shard's cursor.

**Cost.** One query at the first `instrument` after each logon. At a gateway that has yet to hear the symbol's shard, it raises `Rejected`.

**Test.** `test_a_listing_is_asked_for_again_after_a_logon`.
