# Cancel-on-disconnect took the orders of a session that had not been away for long enough

**Found by** a model tester, once, during overlapping freezes and cuts. A search of the simulator then showed it.

**Cause.** The time at which a session left was lost in a cut, or was dated back by a pause that the session had outlived.

**Fix.** [A departure is a fact of its own](../absence.md), which a gateway keeps and repeats.

**Cost.** One small entry for each shard when a guarded session leaves, kept for its grace period. Nothing on an order's path.

**Test.** `PresentSessionTest` and `AbsenceSearchTest`.
