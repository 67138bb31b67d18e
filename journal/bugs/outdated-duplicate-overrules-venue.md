# A request that changed nothing sent a cancel of a live order's ID to another order

**Found by** the model tester of the fixes for reused IDs. [The binding of references](reused-id-redirects-open-request.md) caused it.

**How it showed.** An invalid replace had live order A's ID, and named Z. The client later cancelled A, with A's new resent behind it. Z was cancelled. Three such cases failed 18 times of 18.

**Cause.** The resend outdated the invalid request's note, and a search followed an outdated note without asking the venue.

**Fix.** It asks, and prefers the note only to an action that was sequenced after the reuse came. If the note had a rival under way, or the gateway was not in touch with the shard, the venue's word stands.
Positions alone still failed in West, whose gateway had yet to hear of an ID's first use. So the action must also be stamped later than the note was made.

**Cost.** A lookup for each reused ID in a chain.

**Test.** `LongChainTest.anIdThatWasInUseAllAlongNamesItsOrderWhateverElseHadIt` and the two after it.
