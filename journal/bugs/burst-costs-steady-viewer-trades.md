# A large burst cost a steady viewer the trades that followed it

**Found by** the model tester of the core.

**How it showed.** One order made 250,000 fills. They took 6.7 s to arrive, and the viewer missed up to 240 later trades. During a burst its other channels also ignored `interval_ms`.

**Cause.** [A burst leaves](trades-stream-drops-large-uncross.md) at 5,000 trades a tick, and the viewer asked for later trades only at its end. The tape holds them for 2 to 3 s. To send a part in each tick, the whole viewer stayed due.

**Fix.** With each part, `InstrumentView` collects the newer trades, and sends them after the burst. It stops collecting at the shard's budget of trades, and lets go if the socket has had no room for 3 s. Between intervals, a viewer is sent only the parts of bursts.

**Cost.** A reference for each trade that waits, for each such viewer. An instrument that keeps above 50,000 trades a second still ends in a gap.

**Since then.** [The tape holds them itself](steady-viewer-of-many-loses-trades.md), in place of this collecting.

**Test.** `BurstTest`.
