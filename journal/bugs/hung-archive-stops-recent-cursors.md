# With a hung archive, an abandoned replay stopped every resuming session of its gateway

**Found by** the model tester of the core. That an old cursor itself waited with no limit was known from reading.

**How it showed.** Two readers asked for a replay and hung up. A minute later, a session that resumed from a cursor one second old got no fills, while heartbeats said that all was well.

**Cause.** The gateway asked for a page every 1.5 s for ever, with or without a reader. Each request held one of the link's 64 reads until the archive answered.

**Fix.** A page read now ends: it fails after 1 s in a queue, or half a second at the archive. While the archive hangs, the block is fetched from a peer, as for lookups, and the retry finds it.
A page that comes late is kept for the retry. The gateway drops a page that failed, and asks again only for a reader that is still there, in its turn.

**Cost.** An archive that needs over half a second for a page now causes reads from a peer too. If no site can read a block, a cursor that needs it [waits, and is told](unreadable-history-waits-untold.md).

**Test.** `SlowLookupsTest`, and `NoisyReadersTest.aPageThatNeverComesIsAskedForOnlyWhileItsReaderIsThere`.
