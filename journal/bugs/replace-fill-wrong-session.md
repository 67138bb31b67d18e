# An order's session never heard the fills of another session's replace

Also recorded as `fills-go-to-the-replacer`.

**Found by** the model testers of the client libraries and of FIX.

**How it showed.** One session rested a bid, and another replaced it to a price that crossed. Only the second heard the fill. The first still held the order for open, with no gap in its reports.

**Cause.** A taker's fills were numbered and sent only for the session of the action.

**Fix.** Such a fill now carries a third report, for the session that sent the order. The replacer keeps its own, because clients wait for an ack's fills.
A drop copy and `GET /v1/fills` give the fill once, under the order's session.

Numbering every old replace this way would have changed a replay. A journaled setting could have turned the rule on, but needs state in every checkpoint.
Instead the primary marks each replace in a bit that was always 0, so each entry says which rule it was sequenced under.

The checker had accepted the missing report, although the simulator sends such replaces. It now requires it.

**Cost.** Part of format 5: one bit in a replace, and three varints in such a fill. Two sessions now hear one trade. Fills from before the upgrade stay with the replacer.

**Test.** `ReplacedByAnotherSessionTest`, and the simulator's seeds through `FillAudit`.
