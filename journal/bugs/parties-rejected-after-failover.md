# Requests with Parties were called invalid after a failover

**Found by** the model tester of FIX.

**How it showed.** QuickFIX/J resent a live order, which got a Reject for its group's count.

**Cause.** The venue's dictionary lacked the group, so the engine sorted its fields among the others.

**Fix.** The dictionary has Parties, alternative IDs and the tags that quotes' entries may carry. For older dictionaries, an ignored group's count isn't checked in a resend.

**Cost.** None.

**Test.** Two cases of `DictionariesTest`.
