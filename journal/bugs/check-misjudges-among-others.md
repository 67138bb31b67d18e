# `check` trusted a quote that lost its place, and raised two false alarms

**Found by** the models that made `check` strict, by reading and by leaving one client out of the simulator's record.

**How it showed.** A quote at the same price could lose its priority with no cause, and pass. Three of 616 sound runs failed.

**Cause.**

- A sweep under way makes a renewed side enter anew. A record doesn't show every sweep, so the side's removal was itself taken for proof of one.
- An iceberg that another client's order has met is known only by its peak. That was allowed for a maker's fill, but not for a buyer's in an uncross.
- A bust of an unrecorded trade lowers an unknown order's filled quantity. That was allowed for an amendment's ack, but not for a self-trade cut.

**Fix.** A side may lose its place only under a recorded mass cancel that covers it, in a session with cancel-on-disconnect, or with `--allow swept_quotes`. An order of unknown terms may have more left on either side, and a cut after such a bust may have less filled.

**Cost.** A record with quotes during an end of day or a block needs that option. The simulator gives it, since `StepAudit` knows each sweep.

**Test.** `MarketCheckTest`: `whatNoRecordShowsPassesOnlyIfItsOwnKindIsAllowed`, and the three cases after it.
