# A restart after a cut voided live orders of the new era

**Found by** the model tester of the libraries.

**How it showed.** A program handled a cut, rested an order and restarted from its old cursors. It was told the cut again, undid the order, and never heard of it again.

**Cause.** `voids` covers every era, but only acks of earlier eras came again. The recipe didn't store the cursors that came with the cut.

**Fix.** The recipe commits them with the undoing. For programs that don't, those cursors hold the shard's time when the cut was told, which the `Cut` gives, and every ack from before that time comes again. An ack of the new client's own attempt never does.

**Tried first.** The logon's time, which trails the stamps by the way from the farthest engine. An order that was acked just before the restart then seemed to come after the telling.

**Cost.** Cursors that were saved after a cut have one more field, which 0.3.0's libraries can't read. A `Cut` has one more field too. Only the old recipe relies on that time.

**Test.** `HistoryChangeTest.anAckOfTheNewEraComesAgainIfItWasHeardBeforeTheCutWasTold`, `AfterResumeTest.soIsAWebSocketsCursor` and `test_cuts.py`.
