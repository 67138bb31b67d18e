# A late offer let the earlier program stop the later

**Found by** a model tester, on real processes.

**How it showed.** Program A logs on in West while that is cut off. Its replacement B logs on in North 3 s later, and trades. When West came back, A traded and B stopped.

**Cause.** A's gateway kept asking for its [rank](../generations.md#ranks), so that was journaled after B's.

**First fix.** A gateway that still asks 0.5 s after the logon first learns when the shard last ranked a program. It dates the logon on the shard's clock: the time of its own rank's entry, less how long it has waited.
If the other rank is over 1 s later than that, it offers rank 0. The program then stops for a connected rival that has acted, and asks again if the rival has ended.

That fixed only Java. Python left a cut-off gateway every second, so its last logon was always recent. Until it has an offer, it now leaves one only for a gateway that reaches more shards.

Giving every late offer rank 0 would be simpler. But a replacement that starts during a takeover would then lose to its predecessor.

That left [three cases](logon-that-reached-no-shard.md). It also kept a Python program at a cut-off gateway when its one address, such as a balancer's, would have led to another. Its orders still got retryable rejects.

**Fix.** Programs give their [ages](../generations.md#ages). The first fix is gone, on both sides.

**Test.** `RankedProgramsTest`, and Python's `test_without_an_offer_it_dials_a_cut_off_address_again_and_keeps_its_age`.
