# Refuted: other stale names after a lossy resume

**Found by** a model that read the code.

**A new gateway core is in era 0 until it hears a shard, so FIX might trust names from before a resume.** It can't ask for one in that time. Names are kept by instrument, and a core learns a shard's instruments only
from a replica whose era it has taken. `DirectoryTest.aNewCoreKnowsNoInstrumentBeforeItsShardsEra` looks at every turn of a new core.

**A running gateway might keep a lost listing.** It forgets a shard's listings when the era changes: `DirectoryTest.aListingThatAResumeLostIsForgotten`.

**The Python client might send a lost listing's ID.** It sends symbols. On real processes, a client that lived through a restore got `Invalid` for a query of the lost symbol, whose ID another had taken.
[The Java client](java-keeps-lost-listing.md) did have this bug.
