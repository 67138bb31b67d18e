# A steady viewer of many instruments lost trades after a catch-up

**Found by** a model tester, before 0.5.0 was released. A viewer of 100 instruments that read at 20 Mbit/s got 46,000 of 200,000 trades after West was cut off for 9 s. The gaps were flagged, but the manual allowed them only to a viewer that stops reading.

**Cause.** The tape let go of a trade after 2 to 3 s, whoever still lacked it. A viewer's instruments take turns as its socket has room, and one that had not had its turn held nothing. [The earlier fix](burst-costs-steady-viewer-trades.md) covered only an instrument that was amid a burst, and only if each message left within 3 s.

**Fix.** In each tick, a viewer that is behind tells each tape its place, and the tape keeps what follows. A place that is not renewed lapses after three rounds. All viewers share the one copy, inside the shard's budget. Their own collecting is gone.

A viewer that trickles can now fill that budget, so three things keep it from costing others:

- At the budget, the oldest positions go first, held or not. Ageing every tape early, as before, would have taken the fresh trades with the held ones.
- A viewer whose place has gone also lets go of the burst that it was being sent.
- A new stream begins with the latest and the fresh trades, not with what is held for another.

**Not built.** Each backed-up viewer could collect for all its instruments. That is a smaller change, but each would keep up to a budget of its own alive.

**Still so.** A viewer has a gap once the shard's trades since its place outgrow the budget, even if they are held for others.

**Test.** `BurstTest.aSteadyViewerOfManyInstrumentsGetsTheirBurstHoweverLongItTakes` got 7,280 of 20,990 trades before the fix. The three tests after it cover the three points above.
